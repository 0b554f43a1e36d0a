"""A chain with the product's own defaults, founded and run as docs/operating says: owners, fees, and nobody trusted."""

import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
import urllib.request

import small_chain
from operator_tools import Load, attempt, cannot, need  # noqa: F401
from small_chain import CHILDREN, DIR, TW, base_times, edit_genesis, say, until

CONTROL = "--control" in sys.argv[2:]
OLD = os.environ.get("EARLIER_PROGRAM")
QUICK = {"block_ms": 2000, "epoch_slots": 4, "lookahead_slots": 8, "claim_blocks": 1}  # documented genesis settings


def must(*args, program=None, seconds=90):
    status, said = attempt(*args, program=program, seconds=seconds)
    return said if status == 0 else cannot(f"{' '.join(map(str, args[:3]))}: {said}")


class Node(small_chain.Node):
    def __init__(self, root, role, number, place, program=None):
        super().__init__(root, role, number, place)
        self.program, self.top = program or TW, ""
        self.key = must("key", "show", f"{self.dir}/node.key").split()[-1]

    def write(self):
        monitors = 'api.limits.monitors = ["127.0.0.1"]\n' * (self.program == TW)
        with open(self.config, "w") as file:
            file.write(
                f'role = "{self.role}"\nname = "{self.name}"\ngenesis = "../genesis.json"\n'
                f'network.listen = "{self.listen}"\napi.listen = "127.0.0.1:{self.port}"\n{monitors}{self.top}\n'
            )

    def start(self):
        self.write()
        command = self.prefix + [self.program, "run", "--config", self.config]
        self.process = subprocess.Popen(
            command,
            stdout=subprocess.DEVNULL,
            stderr=open(f"{self.dir}/log", "a"),
            env={**os.environ, **self.env},
            group=self.group if small_chain.HAS_GROUPS else None,
        )
        CHILDREN.append(self.process)

    def is_up(self):
        return self.process is not None and self.process.poll() is None

    def restart(self, program=None, seconds=60):
        """The seconds until it was ready again, or None."""
        if self.is_up():
            self.stop(signal.SIGTERM)
        self.program = program or self.program
        self.start()
        return until(self.ready, seconds)

    def doctor(self, *options, program=None):
        """Its findings by check, and the next step. The socket buffers and the disk's speed are the machine's affair."""
        said = attempt("doctor", "--json", "--config", self.config, *options, program=program)[1]
        report = json.loads(said.splitlines()[0])
        return {f["check"]: f for f in report["findings"] if f["check"] not in ("buffers", "syncs")}

    def faults(self, *options, verdicts=("wrong",), program=None):
        found = self.doctor(*options, program=program).values()
        return [f"{f['verdict']} {f['check']}: {f['found']} -> {f['step']}" for f in found if f["verdict"] in verdicts]

    def metric(self, name):
        found = re.findall(rf"^tidewater_{name}(?:{{[^}}]*}})? (\S+)$", self.http("/metrics")[1], re.M)
        return sum(map(float, found)) if found else None


class Chain(small_chain.Chain):
    def __init__(self, gateways=8, followers=0, settings={}, program=None, owners=True, options=(), each=lambda n: 0):
        self.dir, program = f"{DIR}/chain", program or TW
        roles = [("ledger", 3), ("gateway", gateways), ("follower", followers)]
        pairs = [(role, number) for role, count in roles for number in range(count)]
        self.nodes = [Node(self.dir, *pair, place, program) for place, pair in enumerate(pairs)]
        self.ledger, self.gateways, self.followers = ([n for n in self.nodes if n.role == role] for role, _ in roles)
        os.makedirs(f"{DIR}/offline")
        self.owner_key, self.funded = f"{DIR}/offline/owner.key", f"{DIR}/offline/funded.key"
        self.owner = must("owner", "new", self.owner_key).split()[-1]
        must("key", "new", self.funded)
        self.funded_key = must("key", "show", self.funded).split()[-1]
        self.unowned = ["--no-owner"] * (program == TW and not owners)
        owned = ["--owner", self.owner] * (program == TW and owners)
        for node in self.nodes:
            each(node)
            node.write()
        for node in self.ledger + self.gateways:
            more = ["--zone", getattr(node, "zone", f"z{node.number % 4}"), "--api", node.url, *owned, *self.unowned]
            said = must(
                "describe", "--config", node.config, "--address", node.address, *more * (node.role == "gateway"),
                program=program,
            )  # fmt: skip
            open(f"{node.dir}.json", "w").write(said)
        self.genesis = f"{self.dir}/genesis.json"
        descriptions = [f"{node.dir}.json" for node in self.ledger + self.gateways]
        fund = ["--fund", f"{self.funded_key}=100000000000"]
        must("genesis", "--name", "chain", *fund, *options, "--out", self.genesis, *descriptions, program=program)
        edit_genesis(self.genesis, settings)
        for node in self.ledger + self.gateways:
            must("init", "--config", node.config, *self.unowned, program=program)
        self.nonce, self.promised, self.slot, self.drafts = iter(range(1 << 60)), {}, 0, iter(range(1 << 60))
        self.sender, self.r = base_times(1234567), base_times(7654321)

    def another(self, role="gateway", name=None):
        """A node with a new key and addresses of its own."""
        node = Node(self.dir, role, 100 + len(self.nodes), len(self.nodes))
        node.name = name or node.name
        node.write()
        self.nodes.append(node)
        return node

    def order(self, gateway, *words):
        """Drafts, signs and submits an owner's order. Gives the last command's exit status and output."""
        file, genesis = f"{DIR}/offline/order-{next(self.drafts)}.json", ["--genesis", self.genesis]
        for command in (
            ["draft", *genesis, "--gateway", getattr(gateway, "name", gateway), "--out", file, *words],
            ["sign", *genesis, "--key", self.owner_key, file],
            ["submit", *genesis, file],
        ):
            done = attempt("owner", *command)
            if done[0]:
                break
        return done

    def holding(self, gateway):
        return attempt("owner", "show", "--genesis", self.genesis, "--gateway", gateway.name)[1]

    def pay(self, key, amount):
        return must("transfer", "--genesis", self.genesis, "--key", self.funded, "--to", key, "--amount", amount)

    def rules(self):
        status, said = attempt("rules", "show", "--json", "--genesis", self.genesis)
        return json.loads(said) if status == 0 else {"terms": {"rules": 0}, "ordered": None, "first_slot": 0}

    def vote(self, *words, voters=None):
        for node in voters or self.gateways[: len(self.gateways)]:
            if self.unowned or getattr(node, "unowned", False):
                done = attempt("rules", words[0], "--config", node.config, *words[1:])
            else:
                done = self.order(node, *words)
            if done[0]:
                say("the vote of", node.name, "failed:", done[1])


class Prometheus:
    """Runs the shipped configuration and alerts on these nodes."""

    def __init__(self, nodes):
        self.dir, self.nodes, self.seen = f"{DIR}/prometheus", nodes, {}
        os.makedirs(self.dir)
        config = (
            open("deploy/prometheus.yml").read().replace("- alerts.yml", f"- {os.path.abspath('deploy/alerts.yml')}")
        )
        config = config.replace(
            'static_configs:\n      - targets: ["127.0.0.1:7401"]', "file_sd_configs: [{files: [targets.json]}]"
        )
        open(f"{self.dir}/prometheus.yml", "w").write(config)
        self.retarget()
        options = ["--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:9090"]
        CHILDREN.append(subprocess.Popen(["prometheus", *options], cwd=self.dir, stderr=subprocess.DEVNULL))

    def retarget(self):
        targets = [
            {"targets": [f"127.0.0.1:{n.port}"], "labels": {"node": os.path.basename(n.dir)}} for n in self.nodes
        ]
        json.dump(targets, open(f"{self.dir}/targets.json", "w"))

    def get(self, path):
        try:
            return json.load(urllib.request.urlopen(f"http://127.0.0.1:9090/api/v1/{path}", timeout=5))["data"]
        except OSError:
            return {}

    def firing(self):
        alerts = [alert["labels"] for alert in self.get("alerts").get("alerts", []) if alert["state"] == "firing"]
        return {(labels["alertname"], labels.get("node") or labels.get("peer") or "") for labels in alerts}

    def narrate(self):
        def watch(before=set()):
            while True:
                now = self.firing()
                for sign, change in ("+", now - before), ("-", before - now):
                    for name in sorted({name for name, _ in change}):
                        say("  ALERT", sign, name, sorted(who for alert, who in change if alert == name))
                before = now
                time.sleep(3)

        threading.Thread(target=watch, daemon=True).start()
        return self
