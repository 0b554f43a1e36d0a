"""Makes one gateway of a LedgerChain the lab's liar. All other nodes stay the unchanged `tidewater`."""

import json
import socket
import subprocess

from small_chain import CHILDREN, TW


def make_liar(chain, node):
    """Before the chain starts."""
    peers = [dict(name=n.name, role=n.role, key=n.key.hex, address=n.address, zone=0) for n in chain.nodes]
    json.dump(dict(seed=1, network={}, power_loss=False, liars=True, peers=peers), open(f"{chain.dir}/lab.json", "w"))

    def start():
        words, log = [f"{TW}-lab", "node", "--config", node.config], open(f"{node.dir}/log", "a")
        node.process = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=log)
        CHILDREN.append(node.process)

    node.start = start


def order(node, *actions):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as control:
        control.settimeout(5)
        control.sendto(json.dumps(dict(actions=actions)).encode(), ("127.0.0.1", node.port))
        return control.recv(999) == b"ok"
