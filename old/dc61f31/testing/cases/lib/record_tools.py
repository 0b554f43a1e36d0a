"""Additions to small_chain."""

import subprocess

import small_chain


def use_zones(sizes):
    """The next Chain's gateways get these many to a zone, in order. Gives each gateway's zone."""
    zones = [zone for zone, size in enumerate(sizes) for _ in range(size)]
    names, plain = iter(zones), small_chain.tw

    def tw(*args):
        args = list(args)
        if "--zone" in args:
            args[args.index("--zone") + 1] = f"z{next(names)}"
        return plain(*args)

    small_chain.tw = tw
    return zones


def sign_off(nodes, slot):
    """How many of the gateways' operators have signed the slot off."""
    words = lambda node: [small_chain.TW, "sign-off", "--config", node.config, "--slot", str(slot)]
    return sum(subprocess.run(words(node), capture_output=True, timeout=20).returncode == 0 for node in nodes)
