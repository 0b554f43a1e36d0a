"""A chain whose last final entry is on one follower's disk only, and its operators' sign-off."""

import re
import time

from operator_tools import attempt, cannot, need
from small_chain import SHORT_SCHEDULE, Chain, cut_from_ledger, finish, say, sh


class Stranded:
    """Eight gateways make an entry final while they miss the ledger, lose their disks, and wait for a sign-off."""

    def __init__(self, block_ms=1000):
        self.chain = chain = Chain(followers=1, settings={"block_ms": block_ms, **SHORT_SCHEDULE}).start()
        self.first, self.holder = chain.gateways[0], chain.followers[0]
        need(lambda: self.submit("settled", 30), 60, "nothing settles")
        cut_from_ledger(chain, chain.gateways)
        self.promise = self.submit("final", 10) or cannot("nothing becomes final")
        need(lambda: self.entry(self.holder, "final", 3) == self.promise["id"], 20, "the follower lacks the entry")
        for node in chain.gateways:
            node.stop()
        sh("rm -r " + " ".join(node.data for node in chain.gateways) + "; nft flush ruleset")
        for node in chain.gateways:
            node.start()
        need(lambda: len(self.named()) == 8, 60, "the chain does not wait for a sign-off")
        self.slot = max(self.named())

    def submit(self, level, seconds):
        call = {"transaction": self.chain.sign(self.first).hex(), "wait": level, "timeout_ms": seconds * 1000}
        return self.first.call("tw_submit", call, seconds + 3).get("result")

    def entry(self, node, level, seconds):
        call = {"index": self.promise["index"], "level": level, "timeout_ms": seconds * 1000}
        return (node.call("tw_promise", call, seconds + 5).get("result") or {}).get("id")

    def named(self):
        waits = [node.status().get("waiting_for") or "" for node in self.chain.gateways]
        return [int(slot) for what in waits for slot in re.findall(r"slot (\d+)$", what)]

    def order(self, nodes):
        for node in nodes:
            status, said = attempt("sign-off", "--config", node.config, "--slot", self.slot)
            if status:
                cannot(said)
        self.ordered_at = time.monotonic()
        return said

    def since_order(self):
        return round(time.monotonic() - self.ordered_at, 2)

    def ledger_leader(self):
        return next(node for node in self.chain.ledger if node.status().get("is_leader"))

    def judge(self):
        need(lambda: self.submit("settled", 10), 180, "the chain does not go on")
        settled = self.entry(self.first, "settled", 30) or "nothing"
        say("the follower:", self.holder.http("/readyz"), self.holder.complaints()[-2:])
        promise = self.promise
        finish(
            settled == promise["id"],
            f"index {promise['index']} was final for {promise['id'][:8]}, and {settled[:8]} settled there",
        )
