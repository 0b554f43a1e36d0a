"""The procedures of docs/operating, as functions."""

import os
import re
import time

from ledger_tools import Key, give_up
from operator_tools import attempt
from small_chain import DIR, Node, sh, tw, until

FAST = {"block_ms": 1000, "epoch_slots": 4, "lookahead_slots": 6, "claim_blocks": 1}


def doctor(node):
    return attempt("doctor", "--config", node.config)


def show(chain, name):
    return attempt("owner", "show", "--genesis", chain.genesis, "--gateway", name)[1]


def name_owner(chain, nodes):
    chain.owner = getattr(chain, "owner", None) or tw("owner", "new", f"{DIR}/owner.key").strip()
    for node in nodes:
        tw("gateway", "name-owner", "--config", node.config, "--owner", chain.owner)
    owned = lambda: time.sleep(0.5) or all(re.search(r"^owner +owner-", show(chain, n.name), re.M) for n in nodes)
    until(owned, 200) or give_up("no owner comes")


def signed(chain, name, *words):
    file = f"{DIR}/order-{time.monotonic()}.json"
    tw("owner", "draft", "--genesis", chain.genesis, "--gateway", name, "--out", file, *words)
    attempt("owner", "sign", "--genesis", chain.genesis, "--key", f"{DIR}/owner.key", file)
    return file


def submit(chain, file):
    return attempt("owner", "submit", "--genesis", chain.genesis, file)


def fresh_node(chain, name=None):
    chain.made = getattr(chain, "made", 40) + 1
    new = Node(chain.dir, "gateway", chain.made, chain.made)
    new.name, new.key = name or new.name, Key(f"{new.dir}/node.key")
    return new


def replace_key(chain, old, same_address=False):
    """owners.md, "Replace a node's key", steps 1 and 2."""
    new = fresh_node(chain, old.name)
    if same_address:
        new.host, new.listen, new.address, new.port, new.url = old.host, old.listen, old.address, old.port, old.url
    new.write()
    tw("init", "--config", new.config)
    new.start()
    file = signed(chain, old.name, "replace-key", "--key", new.key.hex, "--address", new.address, "--api", new.url)
    status, said = submit(chain, file)
    status and give_up(said)
    return new


def small_disk(node, megabytes=200):
    """Gives the node's data folder a file system of its own. Call it before `init`."""
    os.makedirs(node.data, exist_ok=True)
    image = f"{node.dir}/disk.img"
    sh(f"truncate -s {megabytes}M {image} && mkfs.ext4 -q -m0 {image} && mount -o loop {image} {node.data}")
    sh(f"rmdir {node.data}/lost+found")


def saves(chain, nodes, seconds):
    return until(lambda: any(type(chain.send(node, seconds=2)) is int for node in nodes), seconds)
