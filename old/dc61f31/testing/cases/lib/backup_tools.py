"""Backups that take the files beside a gateway's key along, and the sign-off that the statuses ask for."""

import re

from operator_tools import attempt
from small_chain import say, sh


def back_up(node):
    sh(
        f"mkdir {node.dir}/backup && cp -a {node.data} {node.dir}/backup/data && cp -a {node.dir}/node.key* {node.dir}/backup"
    )


def restore(node):
    sh(f"rm -f {node.dir}/node.key.runs")
    sh(f"rm -r {node.data} && mv {node.dir}/backup/data {node.data} && mv {node.dir}/backup/node.key* {node.dir}")


def sign_off_as_named(gateways):
    named = [
        int(slot) for node in gateways for slot in re.findall(r"slot (\d+)", node.status().get("waiting_for") or "")
    ]
    if named:
        ran = [attempt("sign-off", "--config", node.config, "--slot", max(named)) for node in gateways]
        say(
            "named",
            named,
            "exits",
            [code for code, _ in ran],
            {text.splitlines()[-1][:150] for code, text in ran if code},
        )
