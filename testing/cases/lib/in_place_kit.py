"""Gateways that are backed up in an outage of the ledger, and restored after a final entry."""

import re
import signal
import time

from core_tools import background, give_up
from defaults_kit import submit
from small_chain import finish, say, until


def each(chain, work):
    [thread.join() for thread in [background(work, node) for node in chain.gateways]]


def restore_after_a_final_entry(chain, back_up, restore, linger=0, age=10, may_wait=True):
    gateways, first = chain.gateways, chain.gateways[0]
    until(lambda: type(chain.send(first, wait="settled", seconds=30)) is int, 60) or give_up("nothing settles")
    for node in chain.ledger:
        node.stop()
    time.sleep(3)
    [node.process.send_signal(signal.SIGSTOP) for node in gateways]
    each(chain, back_up)
    [node.process.send_signal(signal.SIGCONT) for node in gateways]
    time.sleep(age)
    transaction = chain.sign(first)
    promise = submit(first, transaction).get("result") or give_up("nothing was saved")
    "result" in submit(first, transaction, "final") or give_up("nothing became final")
    time.sleep(linger)
    for node in gateways:
        node.process.kill()
    for node in gateways:
        node.process.wait()
    each(chain, restore)
    for node in chain.nodes:
        node.start()
    if not until(lambda: type(chain.send(first, seconds=2)) is int, 30):
        status = first.status() or give_up("the gateway does not start")
        finish(may_wait and type(status["remedy"]) is dict, f"the chain waits for {status['waiting_for']}")
    say("the chain goes on;", sum("is a copy" in node.log() for node in gateways), "gateways have noticed a copy")
    call = {"index": promise["index"], "level": "settled", "timeout_ms": 40000}
    settled = first.call("tw_promise", call, 45).get("result") or give_up("nothing settled at the promised index")
    if settled["id"] != promise["id"]:
        first.call("tw_claim", {"promise": promise, "transaction": transaction.hex()}, 20)
        time.sleep(8)
        slashings = (first.call("tw_fate", {"promise": promise}, 15).get("result") or {}).get("slashings")
        say("slashed on the user's claim:", re.findall(r"'name': '([^']+)', 'offence': '(\w+)'", str(slashings)))
    finish(
        settled["id"] == promise["id"],
        f"index {promise['index']} was final for {promise['id'][:8]}, and {settled['id'][:8]} settled there",
    )
