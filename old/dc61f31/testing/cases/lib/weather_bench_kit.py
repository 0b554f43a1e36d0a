"""Shared by the cases on benches: twenty gateways, of which three have long been dead."""

import sys
import time

from core_tools import give_up
from small_chain import Chain, finish, say, until

CONTROL = "--control" in sys.argv


class Scene:
    """`duties` are two slots in a row that can both run. All of `dead` are witnesses of the second."""

    def __init__(self):
        self.chain = Chain(gateways=20, settings={"block_ms": 2000}).start()
        self.by_name = {node.name: node for node in self.chain.gateways}
        schedule = self.chain.gateways[0].call("tw_schedule", {"count": 40})["result"]
        for before, first, second in zip(schedule[6:], schedule[7:], schedule[8:]):
            leaders = {before["leader"], first["leader"], second["leader"]}
            witnesses = [name for name in second["witnesses"] if name not in leaders]
            if len(leaders) == 3 and first["leader"] not in before["witnesses"] + second["witnesses"]:
                break
        else:
            give_up("no such slots")
        self.duties, self.dead, self.next_to_die = (first, second), witnesses[:3], witnesses[3:5]
        self.user = self.by_name[witnesses[5]]
        self.kill(self.dead)

    def kill(self, names):
        [self.by_name[name].process.kill() for name in names]
        [self.by_name[name].process.wait() for name in names]
        say("killed", *names)

    def sleep_until(self, duty, offset):
        time.sleep(max(0, duty["start_ms"] / 1000 + offset - time.time()))

    def await_second(self):
        slot = self.duties[1]["slot"]
        until(lambda: self.user.status().get("slot", 0) >= slot, 90)
        if type(self.chain.send(self.user)) is not int or self.user.status()["slot"] != slot:
            give_up(f"slot {slot} does not run")
        say("slot", slot, "runs and saves")

    def judge(self):
        slot = self.duties[1]["slot"]
        waited = until(
            lambda: type(self.chain.send(self.user, seconds=1)) is int and self.user.status()["slot"] > slot, 30
        )
        status, up = self.user.status(), sum(node.process.poll() is None for node in self.chain.gateways)
        if not waited:
            finish(
                False,
                f"nothing saved for 30 s with {up} of 20 up; it waits for {status['waiting_for']}; missing {status['missing']}",
            )
        finish(True, f"the chain went on after {waited} s")
