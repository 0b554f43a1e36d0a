"""A chain of plain `tidewater` processes in this network namespace, and the faults that they can be given."""

import asyncio
import json
import random
import shutil
import signal
import socket
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from time import time as now

from .formats import Chain, Json
from .record import Record, Spell

Names = Sequence[str]


@dataclass
class Settings:
    seed: int = 1
    gateways: int = 8
    followers: int = 2
    replicas: int = 3
    zones: int = 4
    genesis: Json = field(default_factory=dict)
    config: str = ""
    # Transactions and questions a second, the largest burst, and the share of large transactions.
    rate: int = 300
    asks: int = 60
    burst: int = 1500
    big: float = 0.002
    # Whether the traffic changes every few seconds.
    uneven: bool = True
    # The folder of another release's programs, which found the chain and run it at first.
    founder: str = ""
    # If given, the lab wraps each node in this `[network]` of its scenarios, and every kill is a power cut.
    wrapped: Json = None
    # Whether the gateways ask an application that refuses some transactions, and whether a user queues messages.
    admission: bool = False
    messages: bool = False
    # How many folders the replicas have as archives.
    archives: int = 0
    # The scenario's own.
    options: Json = field(default_factory=dict)


@dataclass
class Node:
    name: str
    role: str
    host: str
    # Its process runs in this group, by which the filter knows its packets.
    group: int
    folder: Path
    process: subprocess.Popen[bytes] | None = None
    is_paused: bool = False
    life: int = 0

    def __post_init__(self) -> None:
        self.api, self.config, self.data = f"http://{self.host}:7401", self.folder / "config.toml", self.folder / "data"

    def forget_runs(self) -> None:
        """Leaves it as on another machine, which has no note of later runs beside the key."""
        for note in self.folder.glob("node.key.runs*"):
            note.unlink()


class Cluster:
    def __init__(self, programs: Path, out: Path, settings: Settings) -> None:
        self.out, self.settings, self.options, self.rng = out, settings, settings.options, random.Random(settings.seed)
        self.programs, self.program = programs, Path(settings.founder or programs) / "tidewater"
        self.archives = [out / f"archive{number}" for number in range(settings.archives)]
        out.mkdir(parents=True)
        for folder in self.archives:
            folder.mkdir()
            (folder / "tidewater-archive").touch()
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.nodes: dict[str, Node] = {}
        self.peers: list[Json] = []
        self.replicas = [self.add_node("ledger", 1, number) for number in range(settings.replicas)]
        self.gateways = [self.add_node("gateway", 2, number) for number in range(settings.gateways)]
        self.followers = [self.add_node("follower", 3, number) for number in range(settings.followers)]
        founders, path = self.replicas + self.gateways, out / "genesis.json"
        fund = f"--fund={self.set_up('key', 'new', out / 'user.key').strip()}={10**12}"
        self.set_up("genesis", "--name", "record", "--out", path, fund, *(out / f"{name}.json" for name in founders))
        genesis = json.loads(path.read_text()) | settings.genesis
        path.write_text(json.dumps(genesis))
        surroundings = {"seed": settings.seed, "network": settings.wrapped, "power_loss": True, "liars": False}
        (out / "lab.json").write_text(json.dumps(surroundings | {"peers": self.peers}))
        for name in founders:
            self.set_up("init", "--config", self.nodes[name].config)
        self.chain, self.record = Chain(genesis), Record(genesis, now())
        # The highest slot that any node has shown.
        self.slot = 0
        self.down: dict[str, Spell] = {}
        self.filters: dict[int, list[str]] = {}

    def set_up(self, *args: object) -> str:
        words = [str(self.program), *map(str, args)]
        return subprocess.run(words, check=True, capture_output=True, text=True, stdin=subprocess.DEVNULL).stdout

    def add_node(self, role: str, net: int, number: int) -> str:
        name = f"{role[0]}{number}"
        node = Node(name, role, f"127.1.{net}.{number + 1}", 5000 + len(self.nodes), self.out / name)
        self.nodes[name] = node
        node.folder.mkdir()
        key, zone = self.set_up("key", "new", node.folder / "node.key").strip(), number % self.settings.zones
        self.peers.append({"name": name, "role": role, "key": key, "address": f"{node.host}:7400", "zone": zone})
        asks = role == "gateway" and self.settings.admission
        admission = f'[admission]\nurl = "http://{node.host}:7500"\n' if asks else ""
        archives = "".join(f'[[ledger.archives]]\nfolder = "{path}"\n' for path in self.archives if role == "ledger")
        node.config.write_text(
            f'role = "{role}"\nname = "{name}"\ngenesis = "../genesis.json"\n[network]\nlisten = "{node.host}:7400"\n'
            f'[api]\nlisten = "{node.host}:7401"\n{self.settings.config}\n{admission}{archives}'
        )
        if role != "follower":
            more = ["--zone", f"z{zone}", "--api", node.api] if role == "gateway" else []
            descriptor = self.set_up("describe", "--config", node.config, "--address", f"{node.host}:7400", *more)
            (self.out / f"{name}.json").write_text(descriptor)
        return name

    async def command(self, name: str, *args: object) -> tuple[int, str]:
        """Runs an operator's command for a node. Gives its exit status and its last line."""
        words = [*map(str, args), "--config", str(self.nodes[name].config)]
        process = await asyncio.create_subprocess_exec(
            self.program, *words, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        )
        said = (await process.communicate())[0].decode().strip().rpartition("\n")[2]
        self.log(" ", name, *args, "->", process.returncode, said)
        return await process.wait(), said

    def log(self, *words: object) -> None:
        with (self.out / "run.log").open("a") as file:
            print(f"{now() - self.record.start:7.2f} slot {self.slot}/{self.chain.slot_at(now())}", *words, file=file)

    def fail(self, *what: object) -> None:
        self.log("FAILURE", *what)
        self.record.failures.append((*what, round(now() - self.record.start)))

    def current_slot(self) -> int:
        return max(self.slot, self.chain.slot_at(now()))

    def duty(self, slot: int | None = None) -> tuple[str, list[str]]:
        leader, witnesses = self.chain.duty(self.chain.nearest(slot or self.current_slot()))
        return leader["name"], [witness["name"] for witness in witnesses]

    async def at(self, ms: int) -> int:
        """Sleeps until `ms` from the end of the clock's slot, and gives the slot that runs then."""
        time = (self.chain.genesis["time_ms"] + (self.chain.slot_at(now()) + 1) * 2000 + ms) / 1000
        await asyncio.sleep(time - now() if time > now() else time + 2 - now())
        return self.current_slot()

    def up(self, names: Names) -> list[str]:
        return [name for name in names if self.nodes[name].process and not self.nodes[name].is_paused]

    def spell(self, what: str, names: Names) -> Spell:
        self.record.spells.append(spell := Spell(now(), what, list(names)))
        self.log(what, *names)
        return spell

    def start(self, *names: str) -> None:
        for node in (self.nodes[name] for name in names if not self.nodes[name].process):
            node.life += 1
            with (node.folder / "node.log").open("a") as log:
                command = [self.program, Path("run"), Path("--config"), node.config]
                if self.settings.wrapped is not None:
                    command[:2] = [self.program.with_name("tidewater-lab"), Path("node")]
                node.process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=log, group=node.group)
            if spell := self.down.pop(node.name, None):
                spell.end = now()
        self.log("start", *names)

    def kill(self, *names: str, what: str = "kill") -> None:
        running = {name: process for name in names if (process := self.nodes[name].process)}
        for name in running:
            self.down[name] = self.spell(what, [name])
        for process in running.values():
            process.kill()
        for name, process in running.items():
            process.wait()
            self.nodes[name].process, self.nodes[name].is_paused = None, False

    def switch(self, names: Names, *actions: str) -> None:
        """Replaces the lab's actions on wrapped nodes, until they end."""
        with socket.socket(type=socket.SOCK_DGRAM) as control:
            for name in names:
                control.sendto(json.dumps({"actions": actions}).encode(), (self.nodes[name].host, 7401))

    def wipe(self, *names: str) -> None:
        self.kill(*names, what="wipe")
        for name in names:
            shutil.rmtree(self.nodes[name].data, ignore_errors=True)

    async def term(self, name: str, number: signal.Signals = signal.SIGTERM) -> None:
        process, self.nodes[name].process = self.nodes[name].process, None
        if not process:
            return
        self.down[name] = spell = self.spell("term", [name])
        process.send_signal(number)
        try:
            while process.poll() is None and now() - spell.start <= 13:
                await asyncio.sleep(0.02)
            if process.returncode != 0:
                self.fail(name, f"status {process.returncode} within 13 s of {number.name}")
        finally:
            process.kill()
            process.wait()

    async def pause(self, names: Names, seconds: float) -> None:
        def send(number: signal.Signals) -> None:
            for node in map(self.nodes.__getitem__, names):
                if node.process:
                    node.process.send_signal(number)
                    node.is_paused = number == signal.SIGSTOP

        spell = self.spell("pause", names)
        send(signal.SIGSTOP)
        await asyncio.sleep(seconds)
        send(signal.SIGCONT)
        spell.end = now()
        self.log("resume", *names)

    def notice_deaths(self) -> None:
        for node in self.nodes.values():
            if node.process and node.process.poll() is not None:
                self.fail(node.name, node.process.returncode, (node.folder / "node.log").read_text()[-400:])
                node.process, self.down[node.name] = None, self.spell("died", [node.name])

    def load_filters(self) -> None:
        """Packets are dropped on arrival, so their sender sees no error.

        Each is marked with its sender's group, and its flow with that of the caller. Only the flow tells whose a
        spare port is."""
        groups = ", ".join(f"{node.group} : {node.group}" for node in self.nodes.values())
        marks = f"meta mark set meta skgid map {{ {groups} }}; ct direction original ct mark set meta mark"
        drops = "".join(f"{rule}\n" for rules in self.filters.values() for rule in rules)
        rules = f"flush ruleset\ntable ip t {{\nchain o {{ type filter hook output priority 0; {marks}; }}\n"
        rules += f"chain i {{ type filter hook input priority 0;\n{drops}}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def cut(self, what: str, names: Names, pairs: Sequence[tuple[Names, Names]], only: str = "") -> Spell:
        """Drops what the first of each pair send to the second."""

        def groups(names: Names) -> str:
            return "{ " + ",".join(str(self.nodes[name].group) for name in names) + " }"

        spell, rules = self.spell(what, names), []
        spell.parted = () if only else pairs
        for senders, receivers in (pair for pair in pairs if all(pair)):
            hosts = ",".join(self.nodes[name].host for name in receivers)
            rules.append(f"meta mark {groups(senders)} ip daddr {{ {hosts} }} {only} drop")
            spare = f"ip daddr 127.0.0.1 ct direction reply ct mark {groups(receivers)}"
            rules.append(f"meta mark {groups(senders)} {spare} {only} drop")
        self.filters[id(spell)] = rules
        self.load_filters()
        return spell

    def heal(self, spell: Spell) -> None:
        del self.filters[id(spell)]
        self.load_filters()
        spell.end = now()
        self.log("heal", spell.what, *spell.nodes)

    def disconnect(self, how: str, names: Names) -> Spell:
        rest = [name for name in self.nodes if name not in names]
        peers = [name for name in rest if name not in self.replicas]
        partners, both = rest if names[0] in self.replicas else peers, [(names, rest), (rest, names)]
        match how:
            case "isolate":
                return self.cut(how, names, both)
            case "mute":
                return self.cut(how, names, [(names, partners)])
            case "deaf":
                return self.cut(how, names, [(partners, names)])
            case "nopeers":
                return self.cut(how, names, [(names, peers), (peers, names)])
            case "noledger":
                return self.cut(how, names, [(names, [name for name in rest if name in self.replicas])])
            case "partial":
                others = self.rng.sample(rest, self.rng.randint(1, max(1, len(rest) // 2)))
                way = self.rng.choice(["in", "out", "both"])
                self.log("  partial", way, *others)
                return self.cut(how, names, [(names, others)] * (way != "in") + [(others, names)] * (way != "out"))
            case "lossy":
                percent = self.rng.choice([20, 40, 60, 80])
                return self.cut(f"lossy{percent}", names, both, f"numgen random mod 100 < {percent}")
            case "mtu":
                return self.cut(how, names, [self.rng.choice(both)], "meta l4proto udp meta length > 900")
        raise ValueError(f"no such fault: {how}")

    def lose(self, percent: int, hurt: Names = ()) -> Spell:
        """Drops that share of all packets between nodes."""
        everyone = list(self.nodes)
        return self.cut(f"loss{percent}", hurt, [(everyone, everyone)], f"numgen random mod 100 < {percent}")

    def shut_down(self) -> None:
        for node in self.nodes.values():
            if node.process:
                node.process.kill()
                node.process.wait()
            for folder in node.folder.glob("data*"):
                shutil.rmtree(folder)
