"""Shared by the cases: a private network namespace, a small cluster, a sender."""

import atexit
import hashlib
import http.client
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time

if len(sys.argv) < 2:
    sys.exit("usage: SCRIPT FOLDER_OF_BINARIES")
if os.environ.get("IN_OWN_NETNS") != "1":  # all traffic stays in a namespace of this script's own
    os.environ["IN_OWN_NETNS"] = "1"
    os.execvp("unshare", ["unshare", "-nm" if os.geteuid() == 0 else "-rnm", sys.executable] + sys.argv)
TW = os.path.join(os.path.abspath(sys.argv[1]), "tidewater")
DIR = tempfile.mkdtemp(prefix="run-", dir=os.environ.get("RUN_ROOT"))
CHILDREN, T0 = [], time.monotonic()
# Once a quorum has lost its disks, the chain waits out the published schedule. This one is over by the time of a sign-off.
# With FULL_SCHEDULE set, those cases get the default one, and `until` does not count the minutes of that wait.
FULL_SCHEDULE, SCHEDULE_WAITS = bool(os.environ.get("FULL_SCHEDULE")), []
SHORT_SCHEDULE = {} if FULL_SCHEDULE else {"lookahead_slots": 16, "epoch_slots": 4}
GRACE_S = 6  # from a quorum's orders until the ledger signs off
HAS_GROUPS = int(open("/proc/self/gid_map").read().split()[2]) > 50000


@atexit.register
def clean_up():
    for child in CHILDREN:
        if child.poll() is None:
            child.kill()
            child.wait()
    shutil.rmtree(DIR, ignore_errors=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def say(*words):
    print(f"[{time.monotonic() - T0:5.1f}]", *words, flush=True)


def finish(right, finding):
    print(("OK: " if right else "WRONG: ") + finding, flush=True)
    sys.exit(0 if right else 1)


def sh(command):
    subprocess.run(command, shell=True, check=True)


def tw(*args):
    return subprocess.run([TW, *map(str, args)], check=True, capture_output=True, text=True).stdout


def until(test, seconds):
    """Seconds until `test` held, or None."""
    start = clock()
    while clock() - start < seconds:
        if test():
            return round(clock() - start, 2) or 0.01
        time.sleep(0.1)


def clock():
    return time.monotonic() - sum(SCHEDULE_WAITS)


def wait_out_schedule(status):
    """Sleeps for as long as the status says that the slots of a sign-off take to pass."""
    left = re.search(r"that were signed off, in (\d+) s", status.get("waiting_for") or "")
    if left and threading.current_thread() is threading.main_thread():
        say("the chain waits for", status["waiting_for"])
        time.sleep(int(left[1]))
        SCHEDULE_WAITS.append(int(left[1]))


class Node:
    def __init__(self, root, role, number, place):
        self.role, self.name, self.number = role, f"{role}-{number}", number
        self.dir = f"{root}/{self.name}"
        self.host, self.port = f"127.0.1.{place + 1}", 8000 + place
        self.listen = self.address = f"{self.host}:7400"
        self.config, self.data = f"{self.dir}/config.toml", f"{self.dir}/data"
        self.network, self.extra, self.env, self.prefix, self.api_host = "", "", {}, [], "127.0.0.1"
        self.url, self.process, self.reach = f"http://127.0.0.1:{self.port}", None, "127.0.0.1"
        self.group = 40000 + place  # by which a filter tells its calls to the ledger from the others'
        os.makedirs(self.dir)
        tw("key", "new", f"{self.dir}/node.key")

    def write(self):
        with open(self.config, "w") as file:
            file.write(
                f'role = "{self.role}"\nname = "{self.name}"\ngenesis = "../genesis.json"\n[network]\n'
                f'listen = "{self.listen}"\n{self.network}\n[api]\nlisten = "{self.api_host}:{self.port}"\n{self.extra}\n'
            )

    def start(self, stderr=None):
        self.write()
        self.process = subprocess.Popen(
            self.prefix + [TW, "run", "--config", self.config],
            stdout=subprocess.DEVNULL,
            stderr=stderr or open(f"{self.dir}/log", "a"),
            env={**os.environ, **self.env},
            group=self.group if HAS_GROUPS else None,
        )
        CHILDREN.append(self.process)

    def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait()

    def log(self):
        return open(f"{self.dir}/log").read()

    def complaints(self):
        return [line[28:260] for line in self.log().splitlines() if " INFO " not in line]

    def http(self, path, body=None, timeout=5):
        try:
            connection = http.client.HTTPConnection(self.reach, self.port, timeout=timeout)
            connection.request("GET" if body is None else "POST", path, body, {"Content-Type": "application/json"})
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def call(self, method, params=None, timeout=5):
        code, text = self.http(
            "/", json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params or {}}), timeout
        )
        return json.loads(text) if code else {"error": {"message": text, "data": {"cause": "no answer"}}}

    def status(self):
        status = self.call("tw_status").get("result", {})
        if FULL_SCHEDULE:
            wait_out_schedule(status)
        return status

    def ready(self):
        return self.http("/readyz", timeout=2)[0] == 200


def cut_from_ledger(chain, nodes):
    """Until the rule set is flushed, these nodes reach no replica."""
    if not HAS_GROUPS:
        print("could not set up: it takes root")
        sys.exit(2)
    groups, hosts = ", ".join(str(node.group) for node in nodes), ", ".join(node.host for node in chain.ledger)
    sh(
        "nft 'add table ip far; add chain ip far out { type filter hook output priority 0; }; "
        f"add rule ip far out meta skgid {{ {groups} }} ip daddr {{ {hosts} }} drop'"
    )


def base_times(scalar):
    p = 2**255 - 19
    d = -121665 * pow(121666, -1, p) % p

    def add(a, b):
        t = d * a[0] * b[0] * a[1] * b[1]
        return (a[0] * b[1] + a[1] * b[0]) * pow(1 + t, -1, p) % p, (a[1] * b[1] + a[0] * b[0]) * pow(1 - t, -1, p) % p

    point, total = (
        (15112221349535400772501151409588531511454012693041857206046113283949847762202, 4 * pow(5, -1, p) % p),
        (0, 1),
    )
    for bit in range(scalar.bit_length()):
        total, point = add(total, point) if scalar >> bit & 1 else total, add(point, point)
    return (total[1] | (total[0] & 1) << 255).to_bytes(32, "little")


class Chain:
    """Eight gateways and three replicas, founded as docs/operating/starting.md says. `each` may change a node first."""

    def __init__(self, gateways=8, followers=0, each=lambda node: None, settings={}, name="chain", first=0):
        self.dir = f"{DIR}/{name}"
        roles = [("ledger", 3), ("gateway", gateways), ("follower", followers)]
        pairs = [(role, number) for role, count in roles for number in range(count)]
        self.nodes = [Node(self.dir, *pair, first + place) for place, pair in enumerate(pairs)]
        self.ledger, self.gateways, self.followers = ([n for n in self.nodes if n.role == role] for role, _ in roles)
        for node in self.nodes:
            each(node)
            node.write()
        for node in self.ledger + self.gateways:
            more = ["--zone", f"z{node.number % 4}", "--api", node.url] if node.role == "gateway" else []
            open(f"{node.dir}.json", "w").write(
                tw("describe", "--config", node.config, "--address", node.address, *more)
            )
        self.genesis = f"{self.dir}/genesis.json"
        tw("genesis", "--name", name, "--out", self.genesis, *[f"{n.dir}.json" for n in self.ledger + self.gateways])
        genesis = {**json.load(open(self.genesis)), **settings}
        json.dump(genesis, open(self.genesis, "w"))
        for node in self.ledger + self.gateways:
            tw("init", "--config", node.config)
        self.nonce, self.promised, self.slot = iter(range(1 << 60)), {}, 0
        self.sender, self.r = base_times(1234567), base_times(7654321)  # a throwaway key; one R keeps signing cheap

    def start(self, skip=()):
        for node in self.nodes:
            if node not in skip:
                node.start()
        if not until(lambda: all(node.ready() for node in self.nodes if node not in skip), 30):
            print("could not set up:", [(n.name, n.http("/readyz")) for n in self.nodes if not n.ready()])
            sys.exit(2)
        self.id = bytes.fromhex([g for g in self.gateways if g not in skip][0].status()["chain"])
        return self

    def sign(self, node=None, size=32):
        if node:
            status = node.status()
            self.slot = max(status["slot"], status["clock_slot"]) if status else self.slot
        return self.sign_payload(os.urandom(size), self.slot + 20)

    def sign_payload(self, payload, expiry):
        body = b"\1" + self.id[:8] + self.sender + struct.pack("<QQI", next(self.nonce), expiry, len(payload)) + payload
        space = b"tidewater/1/transaction" + self.id
        k = int.from_bytes(hashlib.sha512(self.r + self.sender + bytes([len(space)]) + space + body).digest(), "little")
        order = 2**252 + 27742317777372353535851937790883648493
        return body + self.r + ((7654321 + k * 1234567) % order).to_bytes(32, "little")

    def send(self, node, size=32, wait="saved", seconds=3):
        """The wait in milliseconds, or the cause of the failure."""
        transaction, start = self.sign(node, size), time.monotonic()
        answer = node.call(
            "tw_submit",
            {"transaction": transaction.hex(), "wait": wait, "timeout_ms": int(seconds * 1000)},
            seconds + 2,
        )
        if "error" in answer:
            return answer["error"]["data"]["cause"]
        self.promised[answer["result"]["index"]] = answer["result"]["id"]
        return round((time.monotonic() - start) * 1000)

    def fill(self, node, count, size):
        self.sign(node)
        batch = [
            {"jsonrpc": "2.0", "id": i, "method": "tw_submit", "params": [self.sign(size=size).hex()]}
            for i in range(count)
        ]
        code, text = node.http("/", json.dumps(batch), 15)
        saved = [answer["result"] for answer in (json.loads(text) if code == 200 else []) if "result" in answer]
        self.promised.update((promise["index"], promise["id"]) for promise in saved)
        return len(saved)

    def probe(self, seconds, nodes=None, size=32):
        """Sends ten transactions a second at most through each gateway. Gives each one's outcomes."""
        outcomes, end = {node.name: [] for node in nodes or self.gateways}, time.monotonic() + seconds

        def sender(node):
            while time.monotonic() < end:
                outcomes[node.name].append(self.send(node, size))
                time.sleep(0.1)

        threads = [threading.Thread(target=sender, args=[node], daemon=True) for node in nodes or self.gateways]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        return outcomes


def brief(outcomes):
    outcomes = sum(outcomes.values(), []) if isinstance(outcomes, dict) else outcomes
    waits, causes = sorted(o for o in outcomes if type(o) is int), [o for o in outcomes if type(o) is str]
    text = f"saved {len(waits)}" + (
        f" (p50 {waits[len(waits) // 2]}, p99 {waits[len(waits) * 99 // 100]}, max {waits[-1]} ms)" if waits else ""
    )
    return text + "".join(f", {cause} {causes.count(cause)}" for cause in sorted(set(causes)))


sh("ip link set lo up")
