"""Additions to small_chain: a steady load, a firewall, slow lines, funded keys, and a check of the settled log."""

import json
import os
import shutil
import socket
import subprocess
import sys
import threading
import time

from bridges import in_the_clear
from small_chain import DIR, TW, Chain, Node, brief, sh, tw, until

CONTROL = "--control" in sys.argv[2:]


def option(name, default):
    """The value of `--name=VALUE` on the command line."""
    given = [word.split("=", 1)[1] for word in sys.argv[2:] if word.startswith(f"--{name}=")]
    return type(default)(given[-1]) if given else default


def give_up(why):
    print("could not set up:", why, flush=True)
    sys.exit(2)


def load_average():
    return f"load average {os.getloadavg()[0]:.0f}"


def attempt(*args, timeout=60):
    """The exit status and the output of a command that may fail."""
    try:
        done = subprocess.run([TW, *map(str, args)], capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired:
        return 124, f"no end within {timeout} s"
    return done.returncode, (done.stdout + done.stderr).strip()


def new_key(name):
    path = f"{DIR}/{name}.key"
    return path, json.loads(tw("key", "new", "--json", path))["public"]


def public_key(node):
    return json.loads(tw("key", "show", "--json", f"{node.dir}/node.key"))["public"]


def balance(chain, key):
    text = tw("balance", "--node", chain.gateways[1].url, "--genesis", chain.genesis, "--json", key)
    found = json.loads(text)
    return found["balance"] if isinstance(found, dict) else found


def firewall(*rules):
    """Replaces the namespace's rules for incoming packets."""
    text = (
        "flush ruleset\ntable inet cut {\nchain in {\ntype filter hook input priority 0;\n"
        + "\n".join(rules)
        + "\n}\n}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def slow_lines(nodes, mbit):
    """Each of these nodes receives UDP on its port for other nodes at `mbit` Mbit/s, with a queue of about 50 ms."""
    sh(
        "ip link set lo mtu 1500 && ip link set lo gso_max_size 1500 gso_max_segs 1 && tc qdisc add dev lo root handle 1: htb direct_qlen 100000"
    )
    rules = []
    for number, node in enumerate(nodes, 1):
        sh(f"tc class add dev lo parent 1: classid 1:{number} htb rate {mbit}mbit burst 64k cburst 64k quantum 3000")
        sh(f"tc qdisc add dev lo parent 1:{number} bfifo limit {int(mbit * 125_000 * 0.05)}")
        rules.append(f"ip daddr {node.host} udp dport 7400 meta priority set 1:{number}")
    text = "table inet lines {\nchain out {\ntype filter hook output priority 0;\n" + "\n".join(rules) + "\n}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def raft_leader(chain, seconds=20):
    leaders = lambda: [node for node in chain.ledger if node.status().get("is_leader")]
    return until(leaders, seconds) and leaders()[0] or give_up("the ledger has no leader")


def settled(chain):
    return max(node.status().get("settled", 0) for node in chain.ledger)


class Load:
    """Sends `rate` transactions of `size` bytes a second, through the gateways in turn, until stopped."""

    def __init__(self, chain, rate=10, size=32, nodes=None):
        self.chain, self.rate, self.size, self.nodes = chain, rate, size, nodes or chain.gateways
        self.outcomes, self.running = [], True
        self.threads = [threading.Thread(target=self.run, args=[n], daemon=True) for n in range(4)]
        [thread.start() for thread in self.threads]

    def run(self, turn):
        time.sleep(turn / self.rate)
        while self.running:
            start, turn = time.monotonic(), turn + 1
            self.outcomes.append(self.chain.send(self.nodes[turn % len(self.nodes)], self.size))
            time.sleep(max(0, start + 4 / self.rate - time.monotonic()))

    def recent(self):
        outcomes, self.outcomes = self.outcomes, []
        return brief(outcomes)

    def stop(self):
        self.running = False
        [thread.join() for thread in self.threads]


def check_log(chain, nodes, seconds=40):
    """What is wrong with these nodes' verified settled logs: a promise that is not kept, or a transaction twice."""
    end, faults = max(chain.promised, default=-1) + 1, []
    for node in nodes:
        if not until(lambda: node.status().get("settled", 0) >= end, seconds):
            faults.append(f"{node.name} has settled {node.status().get('settled')} of {end}")
            continue
        code, text = attempt("log", "--node", node.url, "--genesis", chain.genesis, "--level", "settled")
        if code:
            faults.append(f"{node.name}: {text[-200:]}")
            continue
        ids = [line.split()[1] for line in text.splitlines()]
        lost = [index for index, id in chain.promised.items() if ids[index : index + 1] != [id]]
        faults += [f"{node.name} lacks {len(lost)} promises"] * bool(lost) + [f"{node.name} has repeats"] * (
            len(set(ids)) < len(ids)
        )
    return faults


def chain_with_replicas(count, each=lambda node: None):
    """A chain of eight gateways, founded anew with `count` replicas."""
    chain = Chain(each=each)
    for number in range(3, count):
        node = Node(chain.dir, "ledger", number, 30 + number)
        each(node)
        node.write()
        open(f"{node.dir}.json", "w").write(tw("describe", "--config", node.config, "--address", node.address))
        chain.ledger.append(node), chain.nodes.append(node)
    os.remove(chain.genesis)
    tw(
        "genesis",
        "--name",
        "chain",
        "--out",
        chain.genesis,
        *[f"{node.dir}.json" for node in chain.ledger + chain.gateways],
    )
    for node in chain.nodes:
        shutil.rmtree(node.data, ignore_errors=True)
        tw("init", "--config", node.config)
    return chain


def behind_proxy(replica, is_cut):
    """Puts a TCP proxy before a replica. It passes bytes on unchanged, and drops them while `is_cut(caller's key in hex)`."""
    in_the_clear(replica, 7500)
    listener = socket.create_server((replica.host, 7400))

    def pump(source, sink, key):
        try:
            while data := source.recv(65536):
                if not is_cut(key):
                    sink.sendall(data)
        except OSError:
            pass
        try:
            if not is_cut(key):
                sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def carry(client):
        peek = lambda count: client.recv(count, socket.MSG_WAITALL | socket.MSG_PEEK)
        try:
            key = peek(77)[45:].hex() if peek(45)[44] else None  # the hello may name its sender
            server = socket.create_connection((replica.host, 7500))
        except (OSError, IndexError):
            return client.close()
        [end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1) for end in (client, server)]
        back = threading.Thread(target=pump, args=[server, client, key], daemon=True)
        back.start()
        pump(client, server, key)
        back.join()

    def accept():
        while True:
            threading.Thread(target=carry, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
