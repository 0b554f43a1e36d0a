"""Shared by these cases, beside testing/cases/lib: a user's line with a round trip and faults, and either shipped client."""

import collections
import contextlib
import queue
import socket
import subprocess
import time

from client_tools import background, node_script
from pipe_kit import Pipe
from small_chain import CHILDREN, until


class Line:
    """A TCP forwarder to a node's API. While it `is_down`, it resets each connection."""

    def __init__(self, node, round_trip_s):
        self.node, self.delay, self.is_down, self.ends, self.lost = node, round_trip_s / 2, False, [], set()
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        background(self.accept)

    def accept(self):
        while True:
            near = self.listener.accept()[0]
            try:
                far = socket.create_connection((self.node.reach, 1 if self.is_down else self.node.port))
            except OSError:
                near.close()
                continue
            for one, other in (near, far), (far, near):
                one.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.ends.append(one)
                background(self.carry, one, other)

    def carry(self, source, sink):
        line, data = queue.SimpleQueue(), True

        def deliver():
            with contextlib.suppress(OSError):
                while True:
                    due, data = line.get()
                    time.sleep(max(0, due - time.monotonic()))
                    if sink not in self.lost:
                        sink.sendall(data) if data else sink.shutdown(socket.SHUT_RDWR)
                    if not data:
                        return

        background(deliver)
        while data:
            try:
                data = source.recv(1 << 16)
            except OSError:
                data = b""
            line.put((time.monotonic() + self.delay, data))

    def break_connections(self):
        for end in list(self.ends):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def forget_connections(self):
        """As a NAT does that restarts: the old connections carry nothing more, and new ones work."""
        self.lost.update(self.ends)


SCRIPT = """
import { createInterface } from "node:readline";
const [genesis, wait, ...urls] = process.argv.slice(2), client = new Client(readFileSync(genesis, "utf8"), urls), key = Key.generate();
let count = 0;
for await (const text of createInterface({ input: process.stdin })) {
  const line = ++count;
  client.send(key, JSON.parse(text).payload, { wait }).then(
    () => print({ line, status: "promised" }), (error) => print({ line, status: error.name, error: error.message }));
}
"""


class TypeScript(Pipe):
    """The same over the TypeScript client, with its defaults."""

    def __init__(self, chain, urls, wait="saved"):
        import threading

        words = ["node", node_script(SCRIPT), chain.genesis, wait, *urls]
        self.process = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        CHILDREN.append(self.process)
        self.answers, self.asked, self.lock = [], [], threading.Lock()
        background(self.read)


def warm(user):
    user.ask(*[{"payload": "first"}] * 5)
    return until(lambda: len(user.answers) == 5, 20) and all(a["status"] == "promised" for a in user.answers)


def tally(user, count, seconds=60, skip=5):
    """How many of `count` sends after the first few were not saved, and a line about them."""
    until(lambda: len(user.answers) >= count + skip, seconds)
    answers = [answer for answer in user.answers if answer["line"] > skip]
    waits = sorted(answer["took"] for answer in answers if answer["status"] == "promised") or [0]
    failed = [answer for answer in answers if answer["status"] != "promised"]
    text = (
        f"{len(answers) - len(failed)} of {count} saved (median {waits[len(waits) // 2]:.1f} s, last {waits[-1]:.1f} s)"
    )
    if failed:
        text += f"; {dict(collections.Counter(a['status'] for a in failed))}: {str(failed[-1].get('error') or failed[-1])[:230]}"
    return count - len(answers) + len(failed), text
