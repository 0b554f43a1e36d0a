"""Attesters, users who move money in and out and record their answers, and a checker with a model of the exchange's TIDE."""

import collections
import json
import random
import re
import shlex
import subprocess
import time
import urllib.request

from client_tools import CHECKOUT
from core_tools import background
from ledger_tools import Key
from operator_tools import attempt
from small_chain import CHILDREN, DIR, TW, say, tw, until

EXCHANGE = ["node", f"{CHECKOUT}/examples/exchange/dist/src/main.js"]
FEE, PROOFS_PORT = 10**5, 7600


def spawn(words, **streams):
    CHILDREN.append(subprocess.Popen(list(map(str, words)), **streams))
    return CHILDREN[-1]


class Attester:
    """The example exchange, piped into `tidewater attest`."""

    def __init__(self, name):
        self.name, self.key, self.processes = name, Key(f"{DIR}/{name}.key"), []

    def start(self, bank, *options, issuer=None):
        self.stop()
        log = open(f"{DIR}/{self.name}.log", "a")
        words = [*EXCHANGE, *bank.genesis, "--issuer", issuer or bank.funded.hex, "--reports", *options]
        self.engine = spawn(words, stdout=subprocess.PIPE, stderr=log)
        words = [TW, "attest", *bank.genesis, "--key", self.key.path]
        self.processes = [self.engine, spawn(words, stdin=self.engine.stdout, stdout=log, stderr=log)]
        self.engine.stdout.close()

    def stop(self):
        for process in reversed(self.processes):
            process.kill()
            process.wait()

    def runs(self):
        return all(process.poll() is None for process in self.processes)

    def tell(self, bank, report):
        """Has its key sign a report that no engine has made."""
        words = [TW, "attest", *bank.genesis, "--key", self.key.path]
        subprocess.run(words, input=json.dumps(report), text=True, capture_output=True, timeout=120)

    def said(self):
        return open(f"{DIR}/{self.name}.log").read()


class Bank:
    """Four users who deposit, pay each other and withdraw, and two payers who race to bring every proof."""

    def __init__(self, genesis, funded, urls, funds=10**10):
        self.genesis, self.funded, self.funds, self.is_open = ["--genesis", genesis], funded, funds, True
        self.nodes = [word for url in urls for word in ("--node", url)]
        self.users, self.threads = [Key(f"{DIR}/user-{number}.key") for number in range(4)], []
        self.rules_from = 0  # the first slot of version 7, before which the exchange has no withdrawals
        self.queued, self.paid, self.answers, self.known_paid = [], [], collections.Counter(), set()
        for user in self.users:
            tw("transfer", *self.genesis, "--key", funded.path, "--to", user.hex, "--amount", funds)

    def open(self):
        spawn(
            [*EXCHANGE, *self.genesis, "--issuer", self.funded.hex, "--proofs", PROOFS_PORT],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        self.threads = [background(self.use, user) for user in self.users]
        [background(self.bring_proofs, payer) for payer in range(2)]

    def note(self, what, said):
        self.answers[what, re.sub(r"[0-9a-f]{64}|\d+", "#", said.split("\n")[0])[:110]] += 1

    def enqueue(self, user, amount, payload):
        """Runs the command that a lost answer prints, until there is an answer."""
        words = ["enqueue", *self.genesis, "--key", user.path, "--amount", amount, payload]
        while "--order" in (said := attempt(*words, seconds=300)[1]):
            self.note("enqueue", said)
            words = shlex.split(said.splitlines()[-1])[1:]
        self.note("enqueue", said)
        if number := re.search(r"Queued as message (\d+)", said):
            self.queued.append((int(number[1]), user.hex, amount, payload))

    def use(self, user):
        while self.is_open:
            amount, other = random.randrange(1, 10**6), random.choice(self.users).hex
            commands = [{"op": "withdraw"}, {"op": "pay", "to": other, "asset": "TIDE"}]
            payload = json.dumps({**random.choice(commands), "amount": amount})
            if random.random() < 0.5:
                self.enqueue(user, random.randrange(10**6), payload)
            else:
                status, said = attempt("send", *self.genesis, *self.nodes, "--key", user.path, payload, seconds=300)
                self.note("send", said if status else "saved")
            time.sleep(random.uniform(0, 2))

    def get(self, path):
        try:
            return json.load(urllib.request.urlopen(f"http://127.0.0.1:{PROOFS_PORT}/{path}", timeout=30))
        except OSError:
            return None

    def withdraw(self, proof):
        words = [TW, "withdraw", *self.genesis, "-"]
        done = subprocess.run(words, input=json.dumps(proof), text=True, capture_output=True)
        if done.returncode == 0:
            self.paid.append(proof["withdrawal"])
        self.note("withdraw", done.stdout + done.stderr)
        return done.stdout + done.stderr

    def bring_proofs(self, payer):
        number = 0
        while True:
            proof = self.get(f"withdrawal/{number}")
            if proof and re.search("^Paid|paid already", self.withdraw(proof)):
                self.known_paid.add(number)
                number += 1
            else:
                time.sleep(0.5)

    def bridge(self):
        status, said = attempt("bridge", *self.genesis, "--json")
        return {} if status else json.loads(said)["bridge"] or {}

    def pays_more(self, seconds=180):
        """Seconds until a result that is signed from now on has paid something."""
        until(self.bridge, seconds)
        results = [self.bridge().get("payable"), *(each["result"] for each in self.bridge().get("waiting", []))]
        count = max([len(self.known_paid), *(result["count"] for result in results if result)])
        return until(lambda: count in self.known_paid, seconds)

    def replay(self):
        """The settled feed's messages, and the withdrawals that the exchange's rules make of it."""
        messages, withdrawals, tide, slot = [], [], collections.Counter(), 0
        users = {user.hex for user in self.users}
        for line in tw("feed", *self.genesis, *self.nodes, "--level", "settled", "--json").splitlines():
            event = json.loads(line)
            slot = event["slot"] if event["event"] == "slot" else slot
            for entry in [event] if event["event"] == "message" else event.get("entries", []):
                if (sender := entry["sender"]) not in users:
                    continue
                payload = bytes.fromhex(entry["payload"]).decode()
                if entry is event:
                    messages.append((event["number"], sender, event["amount"], payload))
                    tide[sender] += event["amount"]
                command = json.loads(payload)
                if command["amount"] <= tide[sender] and (command["op"] == "pay" or slot >= self.rules_from):
                    tide[sender] -= command["amount"]
                    if command["op"] == "pay":
                        tide[command["to"]] += command["amount"]
                    else:
                        withdrawals.append({"number": len(withdrawals), "to": sender, "amount": command["amount"]})
        return messages, withdrawals

    def judge(self, items):
        """Ends the traffic, and gives what the record breaks. `items` reads the ledger's items of one kind."""
        self.is_open, wrong = False, []
        [thread.join() for thread in self.threads]
        time.sleep(20)
        messages, withdrawals = self.replay()
        if not until(lambda: len(self.known_paid) >= len(withdrawals), 180):
            wrong.append(f"only {len(self.known_paid)} of {len(withdrawals)} withdrawals are paid in time")
        time.sleep(8)
        if sorted(self.queued) != messages:
            wrong.append(f"the feed's messages differ from the answers: {set(self.queued) ^ set(messages)}")
        if len({each["number"] for each in self.paid}) < len(self.paid):
            wrong.append("a withdrawal was called paid twice")
        wrong += [f"a false withdrawal is paid: {each}" for each in self.paid if each not in withdrawals]
        expected = collections.Counter({user.hex: self.funds for user in self.users})
        for _, sender, amount, _ in messages:
            expected.update({sender: -amount - FEE, "00" * 32: amount})
        for each in withdrawals:
            expected.update({each["to"]: each["amount"], "00" * 32: -each["amount"]})
        for key, amount in expected.items():
            found = items("account", {"first": {"account": key}, "last": {"account": key}})
            if (balance := next((each["balance"] for each in found if each["key"] == key), 0)) != amount:
                wrong.append(f"{key} has {balance} and not {amount}")
        totals = items("totals")[0]
        if totals["supply"] != sum(totals[part] for part in ("balances", "stakes", "pools", "burnt")):
            wrong.append(f"money is not conserved: {totals}")
        for answer, count in sorted(self.answers.items()):
            say(count, *answer)
        say(len(messages), "messages and", len(withdrawals), "withdrawals")
        return wrong
