"""Shared by these cases: chains with given zones, and small helpers."""

import re
import shutil
import signal
import subprocess
import sys
import threading
import time

import small_chain
from core_tools import hosts
from small_chain import TW, Chain, finish, say, sh, until

CONTROL = "--control" in sys.argv[2:]


def give_up(why):
    print("could not set up:", why, flush=True)
    sys.exit(2)


def start(chain, seconds=120):
    """Like Chain.start, with patience for a large set on few cores."""
    for node in chain.nodes:
        node.start()
    for node in chain.nodes:
        until(node.ready, seconds) or give_up(f"{node.name}: {node.http('/readyz')}")
    chain.id = bytes.fromhex(chain.gateways[0].status()["chain"])
    return chain


def chain_in(zones, **more):
    """A chain whose gateways describe themselves with these zones, one each."""
    plain = small_chain.tw

    def tw(*args):
        args = list(args)
        if args[0] == "describe" and "--zone" in args:
            args[args.index("--zone") + 1] = zones[int(re.search(r"gateway-(\d+)/config", args[2])[1])]
        return plain(*args)

    small_chain.tw = tw
    chain = Chain(gateways=len(zones), **more)
    small_chain.tw = plain
    for node, zone in zip(chain.gateways, zones):
        node.zone = zone
    return chain


def lose_part(layout, is_lost, what, patience=60):
    """Founds a chain with so many gateways in each zone, kills those whose zones are lost, and sees whether it saves again."""
    chain = start(chain_in([zone for zone, size in layout.items() for _ in range(size)]))
    lost = [node for node in chain.gateways if is_lost(node.zone)]
    user = next(node for node in chain.gateways if node not in lost)
    saves = lambda: type(chain.send(user, seconds=2)) is int
    until(saves, 60) or give_up("nothing is saved before the fault")
    names, slot = {node.name for node in lost}, user.status()["slot"]
    duties = user.call("tw_schedule", {"slot": slot, "count": 128})["result"]
    seats = [len(names.intersection(duty["witnesses"])) for duty in duties]
    say(f"seats of {what} in the next {len(seats)} slots:", {count: seats.count(count) for count in sorted(set(seats))})
    doctor = subprocess.run([TW, "doctor", "--config", user.config, "--no-owner"], capture_output=True, text=True)
    say("doctor:", *[" ".join(line.split()) for line in doctor.stdout.splitlines() if "spread" in line])
    until(saves, 60) or give_up("nothing is saved just before the fault")
    # The fault comes in one of the next slots in which they have their usual number of seats, or more.
    usual = {duty["slot"] for duty, count in zip(duties, seats) if count >= sorted(seats)[len(seats) // 2]}
    until(lambda: (now := user.status())["slot"] in usual and not now.get("next_slot"), 40)
    for node in lost:
        node.process.kill()
    time.sleep(0.5)
    took = until(saves, patience)
    share = f"{what} ({len(lost)} of {len(chain.gateways)} gateways)"
    if took:
        finish(True, f"saving went on {took} s after {what} had died ({len(lost)} of {len(chain.gateways)} gateways)")
    status = user.status()
    for node in lost:
        node.start()
    back = until(saves, 90)
    say("once they were started again, saving", f"resumed after {back} s" if back else "did not resume")
    back or give_up("the chain does not run even with all gateways, so the machine may be too slow")
    finish(
        False,
        f"without {share} nothing was saved for {patience} s; {sum(count <= 3 for count in seats)} of {len(seats)} slots "
        f"have seven other witnesses; it waits for {status.get('waiting_for')}",
    )


def cut(table, some, others):
    a, b = hosts(some), hosts(others)
    sh(
        f"nft 'add table ip {table}; add chain ip {table} i {{ type filter hook input priority 0; }}; "
        f"add rule ip {table} i ip saddr {a} ip daddr {b} drop; add rule ip {table} i ip saddr {b} ip daddr {a} drop'"
    )


class LastHolder:
    """Of twenty gateways, the leader and seven witnesses save a transaction, and all but one of them are then killed. That one, the
    holder, has synced it and given its receipt, but has missed the others' receipts. It is left cut off from the rest."""

    def __init__(self, chain):
        self.chain = chain
        for wait in [0.1, 0.05, 0.02, 0.2] * 4:
            side = self.attempt(wait)
            if side:
                break
            self.mend()
            until(lambda: type(chain.send(chain.gateways[0])) is int, 30) or give_up("the chain did not go on")
        else:
            give_up("no witness was left with a receipt and without its certificate")
        self.gone = [node for node in side if node is not self.holder]
        for node in self.gone:
            node.stop()
            shutil.rmtree(node.data)

    def attempt(self, wait):
        """It is a race against the leader, which stops signing once it sees that it is cut off."""
        chain, first = self.chain, self.chain.gateways[0]
        slot = first.status()["slot"]
        until(lambda: first.status()["slot"] > slot, 20) or give_up("no handoff")
        time.sleep(0.3)
        status = first.status()
        side = [
            node
            for name in [status["leader"], *status["witnesses"][:7]]
            for node in chain.gateways
            if node.name == name
        ]
        (leader, self.holder, late), self.rest = side[:3], [node for node in chain.gateways if node not in side]
        type(chain.send(leader)) is int or give_up("nothing was saved")
        before = max(chain.promised)
        # Saving stops for want of a seventh receipt. The rest still learn all that is saved by then.
        late.process.send_signal(signal.SIGSTOP)
        groups, replicas = ",".join(str(node.group) for node in side), hosts(chain.ledger)
        sh(
            "nft 'add table ip deaf; add chain ip deaf i { type filter hook input priority 0; }; "
            f"add rule ip deaf i ip saddr {hosts(self.rest)} ip daddr {hosts(side)} drop; "
            "add chain ip deaf o { type filter hook output priority 0; }; "
            f"add rule ip deaf o meta skgid {{ {groups} }} ip daddr {replicas} drop'"
        )
        time.sleep(0.02)
        cut("side", side, self.rest)
        sending = threading.Thread(target=lambda: say("sent inside the cut:", chain.send(leader)))
        sending.start()
        time.sleep(wait)
        cut("holder", [self.holder], [node for node in side if node is not self.holder])
        late.process.send_signal(signal.SIGCONT)
        sending.join()
        self.promised = {index: id for index, id in chain.promised.items() if index >= before}
        return side if len(self.promised) == 2 and self.holder.status()["saved"] == before + 1 else None

    def mend(self):
        sh("nft 'delete table ip side; delete table ip holder; delete table ip deaf'")

    def named(self):
        remedies = [node.status().get("remedy") for node in self.rest]
        return [remedy["sign_off"] for remedy in remedies if type(remedy) is dict]

    def await_wait(self):
        until(lambda: len(self.named()) == len(self.rest), 40) or give_up("the chain does not wait for a sign-off")

    def order(self, nodes, slot):
        command = lambda node: [TW, "sign-off", "--config", node.config, "--slot", str(slot)]
        runs = [
            subprocess.Popen(
                command(node), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            )
            for node in nodes
        ]
        said = [run.communicate()[0].strip() for run in runs]
        any(run.returncode for run in runs) and give_up(f"an order was refused: {said}")

    def judge(self, circumstance):
        """Starts the dead on empty folders, and looks at what settles."""
        user = self.rest[0]
        for node in self.gone:
            node.start()
        until(lambda: type(self.chain.send(user)) is int, 90) or give_up(
            f"it waits for {user.status().get('waiting_for')}"
        )
        [self.chain.send(user) for _ in range(2)]
        call = lambda index: user.call("tw_promise", {"index": index, "level": "settled", "timeout_ms": 30000}, 35)
        settled = {
            index: (call(index).get("result") or give_up("nothing settled there"))["id"] for index in self.promised
        }
        lost = [index for index, id in self.promised.items() if settled[index] != id]
        finish(not lost, f"{len(lost)} of {len(self.promised)} saved promises were lost {lost}, {circumstance}")
