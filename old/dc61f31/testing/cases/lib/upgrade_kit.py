"""Additions to small_chain for upgrades. EARLIER_PROGRAM names the `tidewater` of an earlier release."""

import atexit
import collections
import contextlib
import json
import os
import re
import subprocess
import sys
import time

import small_chain
from core_tools import give_up, is_up, judge, read_log
from small_chain import TW, say, until

OLD = os.environ.get("EARLIER_PROGRAM")
CONTROL = "--control" in sys.argv[2:]
QUICK = {"block_ms": 2000, "epoch_slots": 8, "lookahead_slots": 16}


@contextlib.contextmanager
def program(path):
    """Inside this, small_chain runs that program."""
    small_chain.TW = path or give_up("set EARLIER_PROGRAM")
    yield
    small_chain.TW = TW


def run(path, *args, seconds=100):
    try:
        done = subprocess.run([path, *map(str, args)], capture_output=True, text=True, timeout=seconds)
    except subprocess.TimeoutExpired:
        return 124, "", "timed out"
    return done.returncode, done.stdout, done.stderr.strip()


def stop_all(nodes, how):
    nodes = [node for node in nodes if is_up(node)]
    [node.process.send_signal(how) for node in nodes]
    [node.process.wait() for node in nodes]


def shown_rules(chain):
    code, out, _ = run(TW, "rules", "show", "--json", "--genesis", chain.genesis)
    return json.loads(out) if code == 0 else {"terms": {"rules": 0}}


def unready(nodes):
    return {n.name: (n.process.poll(), n.http("/readyz")[1].strip()[:120]) for n in nodes if not n.ready()}


def complaints(nodes, most=30):
    kinds = collections.defaultdict(list)
    for node in nodes:
        for line in node.complaints():
            kinds[re.sub(r"[0-9a-f]{8,}|\d+", "#", line)[:90]].append((node.name, line))
    for found in list(kinds.values())[:most]:
        say("  log:", len(found), "times on", len({name for name, _ in found}), "nodes:", *found[0])


def check_logs(chain, traffic, seconds=90):
    """Stops the traffic, and gives what is wrong with any running node's settled log."""
    traffic.sending, wrong = False, []
    time.sleep(4)
    nodes = [node for node in chain.gateways + chain.followers if is_up(node)]
    length = max(node.status().get("saved", 0) for node in nodes)
    if not until(lambda: all(node.status().get("settled", 0) >= length for node in nodes), seconds):
        wrong.append(f"not settled to {length}: {[(n.name, n.status().get('settled')) for n in nodes]}")
    logs = {node.name: read_log(node, length) for node in nodes}
    best = max(logs.values(), key=len)
    wrong += [
        f"{name} has another log: {len(log)} of {length}" for name, log in logs.items() if log[:length] != best[:length]
    ]
    wrong += [f"{kind}: {len(cases)} {cases[:3]}" for kind, cases in judge(traffic, best).items()]
    say(
        "entries",
        length,
        dict(collections.Counter(v if type(v) is str else "saved" for _, v in traffic.answers.values())),
    )
    return wrong


def own_disk(node, kind, megabytes=320):
    """Puts the node's data folder on a loop disk with that file system, in this script's mount namespace."""
    node.image, node.disk = f"{node.dir}/disk.img", f"{node.dir}/disk"
    os.makedirs(node.disk)
    made = f"truncate -s {megabytes}M {node.image} && mkfs.{kind} -q {node.image} && mount -o loop {node.image} {node.disk}"
    if subprocess.run(made, shell=True).returncode:
        give_up(f"it needs a loop disk with {kind}")
    atexit.register(lambda: subprocess.run(["umount", "-l", node.disk]))
    os.makedirs(f"{node.disk}/data")
    os.symlink(f"{node.disk}/data", node.data)


def fill(node):
    """Another program takes all the room that is left on the node's own disk. Gives its file."""
    with open(f"{node.disk}/filler", "ab", buffering=0) as file:
        for step in 1 << 24, 1 << 20, 1 << 16, 1 << 12:
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
    return file.name
