"""Shared by these cases, beside testing/cases/lib: a chain with the default limits, a pipe, and counts of what each gateway was given."""

import contextlib
import json
import queue
import re
import socket
import subprocess
import threading
import time
import types

from client_tools import background, new_key, through
from ledger_tools import inside, own_machine
from small_chain import CHILDREN, TW, Chain


def untrusting(node):
    """For a Chain's `each`: as by default, loopback is not trusted."""
    node.extra += "\n[api.limits]\ntrusted = []"


def plain_chain(**options):
    return Chain(each=untrusting, **options).start()


def metric(node, name, label=""):
    lines = node.http("/metrics")[1].splitlines()
    return sum(float(line.split()[-1]) for line in lines if re.match(rf"\w*{name}\b", line) and label in line)


class Pipe:
    """`tidewater send --pipe`. Each answer gets the time at which it was asked for, and how long it took."""

    count = 0

    def __init__(self, chain, urls, *more, key=None):
        Pipe.count += 1
        key = key or new_key(f"pipe-{Pipe.count}")[0]
        words = [TW, "send", "--pipe", "--key", key, *through(chain, *urls), *map(str, more)]
        self.process = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        CHILDREN.append(self.process)
        self.answers, self.asked, self.lock = [], [], threading.Lock()
        background(self.read)

    def read(self):
        for line in self.process.stdout:
            answer = json.loads(line)
            began = self.asked[answer["line"] - 1]
            self.answers.append(answer | {"began": began, "took": time.time() - began})

    def ask(self, *requests):
        with self.lock, contextlib.suppress(OSError):  # the case may end first
            self.asked += [time.time()] * len(requests)
            self.process.stdin.write("".join(json.dumps(request) + "\n" for request in requests).encode())
            self.process.stdin.flush()

    def keep_sending(self, per_second, seconds):
        began = time.monotonic()
        for number in range(int(per_second * seconds)):
            time.sleep(max(0, began + number / per_second - time.monotonic()))
            self.ask({"payload": "pay"})


def distant(node, round_trip_s):
    """The URL of a TCP forwarder that adds this round trip to a node's API."""
    listener = socket.create_server(("127.0.0.1", 0), backlog=1024)

    def carry(source, sink):
        line = queue.SimpleQueue()

        def deliver():
            with contextlib.suppress(OSError):
                while True:
                    due, data = line.get()
                    time.sleep(max(0, due - time.monotonic()))
                    if not data:
                        return sink.shutdown(socket.SHUT_WR)
                    sink.sendall(data)

        background(deliver)
        data = True
        while data:
            try:
                data = source.recv(1 << 16)
            except OSError:
                data = b""
            line.put((time.monotonic() + round_trip_s / 2, data))

    def accept():
        while True:
            near, far = listener.accept()[0], socket.create_connection((node.reach, node.port))
            for end in (near, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            background(carry, near, far)
            background(carry, far, near)

    background(accept)
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


class SlowUser:
    """A chain, and a user on a machine of its own whose uplink carries so many kbit/s, with a queue of 100 ms."""

    def __init__(self, kbit):
        self.machine = types.SimpleNamespace(port=8100)
        own_machine(self.machine)
        inside(self.machine, "ip link set eth0 gso_max_size 1500 gso_max_segs 1")
        self.chain = Chain(each=lambda node: (untrusting(node), setattr(node, "api_host", "0.0.0.0"))).start()
        inside(self.machine, f"tc qdisc replace dev eth0 root tbf rate {kbit}kbit burst 16k latency 100ms")
        self.key = new_key("user")[0]

    def sent_bytes(self):
        return json.loads(subprocess.check_output(self.machine.prefix + "tc -s -j qdisc show dev eth0".split()))[0][
            "bytes"
        ]

    def pipe(self, nodes, count, size):
        """The answers of a pipe that has so many nodes, and is given so many payloads."""
        urls = [f"http://10.9.0.1:{node.port}" for node in self.chain.gateways[:nodes]]
        words = self.machine.prefix + [TW, "send", "--pipe", "--key", self.key, *through(self.chain, *urls)]
        lines = (json.dumps({"payload": "x" * size}) + "\n") * count
        ran = subprocess.run(words, input=lines, capture_output=True, text=True, timeout=200)
        return [json.loads(line) for line in ran.stdout.splitlines()]
