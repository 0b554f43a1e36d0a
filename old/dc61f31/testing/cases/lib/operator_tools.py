"""Additions to small_chain.py: a steady load with a record of its answers, and a check of that record."""

import glob
import json
import os
import re
import subprocess
import sys
import threading
import time

from small_chain import T0, TW, brief, until

CONTROL = "--control" in sys.argv[2:]
QUICK = {"block_ms": 1000, "epoch_slots": 4, "lookahead_slots": 6, "claim_blocks": 1}  # documented genesis settings


def cannot(why):
    print("could not set up:", why, flush=True)
    sys.exit(2)


def need(test, seconds, what):
    took = until(test, seconds)
    if not took:
        cannot(what)
    return took


def attempt(*args, program=None, seconds=60):
    """The exit status and the output of a command."""
    done = subprocess.run(
        [program or TW, *map(str, args)], capture_output=True, text=True, stdin=subprocess.DEVNULL, timeout=seconds
    )
    return done.returncode, (done.stdout + done.stderr).strip()


def mark_move(node) -> None:
    """Gives up if the command refuses, or the program has none."""
    status, said = attempt("move", "--config", node.config)
    if status:
        cannot(said)


def pass_for_snapshot(node) -> None:
    """Makes a copy look like a snapshot of the whole disk: it loses the sign of its first file, and the note beside its key."""
    os.truncate(f"{node.data}/synced", 12)
    for note in glob.glob(f"{node.dir}/node.key.runs*"):
        os.remove(note)


def entry(node):
    """What `gateway show` prints, or {}."""
    status, text = attempt("gateway", "show", "--config", node.config)
    return json.loads(text) if status == 0 else {}


def metric(node, name):
    found = re.findall(rf"^tidewater_{name}(?:{{[^}}]*}})? (\S+)$", node.http("/metrics")[1], re.M)
    return sum(map(float, found))


class Load:
    """One sender for each gateway. It keeps every answer."""

    def __init__(self, chain, nodes=None, count=1, size=32, pause=0.05, seconds=3600):
        self.chain, self.saved, self.refused, self.outcomes, self.twice = chain, {}, set(), [], []
        self.end = time.monotonic() + seconds
        self.threads = [
            threading.Thread(target=self.run, args=[n, count, size, pause], daemon=True)
            for n in nodes or chain.gateways
        ]
        [thread.start() for thread in self.threads]

    def run(self, node, count, size, pause):
        looked = 0
        while time.monotonic() < self.end:
            if time.monotonic() - looked > 1:
                looked, status = time.monotonic(), node.status()
                self.chain.slot = max(self.chain.slot, status.get("slot", 0), status.get("clock_slot", 0))
            sent = [self.chain.sign(size=size) for _ in range(count)]
            calls = [
                {
                    "jsonrpc": "2.0",
                    "id": i,
                    "method": "tw_submit",
                    "params": {"transaction": t.hex(), "timeout_ms": 8000},
                }
                for i, t in enumerate(sent)
            ]
            start = time.monotonic()
            code, text = node.http("/", json.dumps(calls), 10)
            took = time.monotonic() - start
            for answer in json.loads(text) if code == 200 else []:
                payload = sent[answer["id"]][-64 - size : -64][:16].hex()
                if "result" in answer:
                    index = answer["result"]["index"]
                    if self.saved.setdefault(index, payload) != payload:
                        self.twice.append((index, payload))
                    self.outcomes.append((start - T0, node.name, round(took * 1000)))
                else:
                    if answer["error"]["code"] in (1, 3):
                        self.refused.add(payload)
                    self.outcomes.append((start - T0, node.name, answer["error"]["data"]["cause"]))
            time.sleep(pause if code == 200 else 0.2)

    def stop(self):
        self.end = 0
        [thread.join() for thread in self.threads]
        return self

    def since(self, moment=0, name=None):
        return brief([o for at, who, o in list(self.outcomes) if at >= moment and name in (None, who)])

    def check(self, node, seconds=60):
        """What is wrong with the record, held against the settled log as `node` proves it."""
        end = max(self.saved, default=-1) + 1
        if not until(lambda: node.status().get("settled", -1) >= end, seconds):
            return [f"only {node.status().get('settled')} entries have settled, but index {end - 1} was promised"]
        status, text = attempt(
            "log", "--node", node.url, "--genesis", self.chain.genesis, "--level", "settled", "--from", 0, seconds=200
        )
        log = {int(w[0]): w[3][:32] for w in map(str.split, text.splitlines()) if len(w) == 4 and w[0].isdigit()}
        faults = [f"`log` failed: {text[-300:]}"] if status else []
        lost = [index for index, payload in self.saved.items() if log.get(index) != payload] + [
            index for index, _ in self.twice
        ]
        faults += [f"{len(lost)} saved promises are not at their index, the first at {min(lost)}"] if lost else []
        faults += (
            [f"{len(log) - len(set(log.values()))} entries are repeats"] if len(set(log.values())) < len(log) else []
        )
        ordered = self.refused & set(log.values())
        return faults + ([f"{len(ordered)} refused transactions were ordered"] if ordered else [])


def now():
    return time.monotonic() - T0
