"""A leader that shows signed promises to one client alone, in fragments that do not follow its opening."""

import hashlib
import os

from claims_kit import fresh_slot


def running_leader(chain):
    status = fresh_slot(chain.gateways[0])
    return chain.named(status["leader"]), status["slot"]


def secret_promise(chain, leader, slot, index):
    """The promise as `tidewater send` prints it. Its slot must be of the first epoch."""
    transaction = chain.sign_payload(os.urandom(8), slot + 28)
    entry = hashlib.sha256(transaction).digest()
    fragment = chain.header(leader.key, slot, 1, index, entry)
    evidence = {"id": entry.hex(), "index": index, "fragment": fragment, "path": [], "backing": "none"}
    printed = dict(version=1, chain=chain.id.hex(), id=entry.hex(), index=index, slot=slot, level="signed")
    return printed | dict(sender=chain.sender.hex(), transaction=transaction.hex(), evidence=evidence, epochs=[])
