"""Additions to small_chain: the ledger's links as plain TCP, through `tidewater-lab bridge`. A connection is one link."""

import functools
import glob
import subprocess

from small_chain import CHILDREN, TW, Node


def bridge(replica: Node, listen: str, to: str, *more: str) -> tuple[str, int]:
    words = [f"{TW}-lab", "bridge", "--key", f"{replica.dir}/node.key", "--listen", listen, "--to", to, *more]
    CHILDREN.append(process := subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
    host, port = process.stdout.readline().split(":")
    return host, int(port)


@functools.cache
def door(replica: Node) -> tuple[str, int]:
    """Where to connect, to reach the replica on a connection of its own and from the same address."""
    return bridge(replica, "127.0.0.1:0", f"{replica.host}:7400")


def in_the_clear(replica: Node, tcp_port: int = 7400) -> None:
    """All the replica's links go as TCP to its port 7400, and on from `tcp_port`. A relay can join those two."""
    front, replica.listen = f"{replica.host}:7400", f"{replica.host}:7402"
    keys = glob.glob(f"{replica.dir}/../ledger-*/node.key")
    bridge(replica, f"{replica.host}:{tcp_port}", replica.listen, "--prove", *keys)
    bridge(replica, front, front, "--to-tcp")
