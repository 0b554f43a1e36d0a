"""Additions to small_chain for the cases about clients: commands, proxies, cuts and Node.js."""

import base64
import hashlib
import http.client
import http.server
import json
import os
import re
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback

from small_chain import CHILDREN, DIR, GRACE_S, TW, clean_up, cut_from_ledger, say, tw, until

CONTROL = "--control" in sys.argv[2:]
CHECKOUT = os.path.abspath(os.environ.get("CHECKOUT", "."))


def give_up(why):
    print("could not set up:", why, flush=True)
    sys.exit(2)


def on_error(*error):
    traceback.print_exception(*error)
    print("could not set up: the script failed", flush=True)
    clean_up()
    os._exit(2)


sys.excepthook = on_error


def background(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def command(*words, timeout=150):
    return subprocess.run([TW, *map(str, words)], capture_output=True, text=True, timeout=timeout)


def new_key(name):
    """The file and the public key."""
    return f"{DIR}/{name}.key", tw("key", "new", f"{DIR}/{name}.key").strip()


def through(chain, *urls):
    return ["--genesis", chain.genesis] + [word for url in urls for word in ("--node", url)]


def read_log(chain, node, level="final"):
    return [json.loads(line) for line in tw("log", *through(chain, node.url), "--level", level, "--json").splitlines()]


class Lines:
    """A program that runs in the background, and the JSON lines that it has printed."""

    def __init__(self, *words):
        self.process = subprocess.Popen(
            list(map(str, words)), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        CHILDREN.append(self.process)
        self.lines, self.errors = [], []
        background(lambda: [self.lines.append(json.loads(line)) for line in self.process.stdout])
        background(lambda: [self.errors.append(line.strip()) for line in self.process.stderr])


def node_script(text):
    """A file for Node.js, in which `Client`, `Key` and so on are the checkout's TypeScript client."""
    index = f"{CHECKOUT}/clients/typescript/dist/index.js"
    if not os.path.exists(index):
        give_up(f"{index} is missing: set CHECKOUT, and run `npm ci && npm run build` there")
    path = tempfile.mktemp(".mjs", dir=DIR)
    with open(path, "w") as file:
        file.write(
            f'import {{ readFileSync }} from "node:fs";\nimport * as all from {json.dumps("file://" + index)};\n'
            f"const {{ Client, Key }} = all;\nconst print = (value) => console.log(JSON.stringify(value));\n{text}"
        )
    return path


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def cut(one, other):
    """Drops the datagrams between two groups of nodes."""
    one, other = ("{ " + ", ".join(node.host for node in group) + " }" for group in (one, other))
    nft(
        f"table ip cut {{ chain in {{ type filter hook input priority 0;\n"
        f"meta l4proto udp ip saddr {one} ip daddr {other} drop\nmeta l4proto udp ip saddr {other} ip daddr {one} drop\n}}\n}}"
    )


def heal():
    nft("flush ruleset")


def pipe(source, sink, passes=lambda data: True):
    try:
        while data := source.recv(1 << 16):
            if passes(data):
                sink.sendall(data)
    except OSError:
        pass
    for end in (source, sink):
        try:
            end.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def read_binary(node, path: str) -> bytes:
    connection = http.client.HTTPConnection(node.reach, node.port, timeout=20)
    connection.request("GET", path)
    return connection.getresponse().read()


class Proxy:
    """Stands before a node's API. `answer(method, params)` gives the JSON-RPC response, or None for the node's own.
    `subscribe(params, notify)` serves a WebSocket subscription, and `get(path)` is `answer` for binary reads."""

    def __init__(self, node, answer=lambda method, params: None, subscribe=None, get=lambda path: None):
        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, log_message = "HTTP/1.1", lambda *_: None

            def reply(self, body):
                self.send_response(200)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def do_POST(self):
                call = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                response = answer(call["method"], call["params"]) or node.call(call["method"], call["params"], 130)
                self.reply(json.dumps({**response, "jsonrpc": "2.0", "id": call["id"]}).encode())

            def do_GET(self):
                self.close_connection = True
                if "Sec-WebSocket-Key" not in self.headers:
                    return self.reply(get(self.path) or read_binary(node, self.path))
                digest = hashlib.sha1(
                    (self.headers["Sec-WebSocket-Key"] + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11").encode()
                )
                self.wfile.write(
                    b"HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                    b"Sec-WebSocket-Accept: " + base64.b64encode(digest.digest()) + b"\r\n\r\n"
                )
                length = self.rfile.read(2)[1] & 127
                length = struct.unpack(">H", self.rfile.read(2))[0] if length == 126 else length
                mask = self.rfile.read(4)
                call = json.loads(bytes(byte ^ mask[at % 4] for at, byte in enumerate(self.rfile.read(length))))

                def send(message):
                    text = json.dumps({"jsonrpc": "2.0", **message}).encode()
                    self.wfile.write(
                        b"\x81"
                        + (
                            bytes([len(text)])
                            if len(text) < 126
                            else b"\x7e" + struct.pack(">H", len(text))
                            if len(text) < 1 << 16
                            else b"\x7f" + struct.pack(">Q", len(text))
                        )
                        + text
                    )

                send({"id": call["id"], "result": 1})
                subscribe(
                    call["params"],
                    lambda result: send({"method": "tw_subscription", "params": {"subscription": 1, "result": result}}),
                )

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.server.handle_error = lambda *_: None
        self.url = f"http://127.0.0.1:{self.server.server_port}"
        background(self.server.serve_forever)


def sign_text(chain, text):
    """A transaction of the chain's throwaway key with this payload, in hex. Call `chain.sign(node)` first, for the slot."""
    return chain.sign_payload(text.encode(), chain.slot + 28).hex()


def submit(chain, node, *texts, wait="saved", seconds=10):
    """Sends the payloads in one batch, and gives their promises. None stands for one that got none."""
    chain.sign(node)
    batch = [
        {
            "jsonrpc": "2.0",
            "id": n,
            "method": "tw_submit",
            "params": [sign_text(chain, text), wait, int(seconds * 1000)],
        }
        for n, text in enumerate(texts)
    ]
    code, text = node.http("/", json.dumps(batch), seconds + 2)
    return [answer.get("result") for answer in json.loads(text)] if code == 200 else [None] * len(texts)


def must_submit(chain, node, text, wait="saved"):
    """Tries for 30 s to have one transaction ordered."""
    chain.sign(node)
    transaction, answers = sign_text(chain, text), []
    if not until(
        lambda: answers.append(node.call("tw_submit", [transaction, wait], 15)) or "result" in answers[-1], 30
    ):
        give_up(f"{text!r} was not ordered: {answers[-1]}")
    return answers[-1]["result"]


def coming_duty(chain):
    """The next slot, its leader and its witnesses."""
    by_name, node = {node.name: node for node in chain.gateways}, chain.gateways[0]
    duty = node.call("tw_schedule", {"slot": node.status()["slot"] + 2, "count": 1})["result"][0]
    return duty["slot"], by_name[duty["leader"]], [by_name[name] for name in duty["witnesses"]]


def cut_off_minority(chain, duty):
    """Of 20 gateways, cuts the slot's leader and 7 of its witnesses off from the others and the ledger. They can save, but
    make nothing final. Gives both sides."""
    slot, leader, witnesses = duty
    inside = [leader, *witnesses[:7]]
    outside = [node for node in chain.gateways if node not in inside]
    if not until(lambda: leader.status()["slot"] >= slot, 10) or leader.status()["slot"] != slot:
        give_up("the slot did not run")
    time.sleep(0.15)
    cut(inside, outside + chain.followers)
    cut_from_ledger(chain, inside)
    return inside, outside


def sign_off(outside):
    """The operators of the other 12 follow docs/operating/failures.md#sign-a-slot-off, until the chain goes on."""
    for _ in range(8):  # with 8 of 20 gone, it can take a while until a slot has enough witnesses
        named = lambda: [
            int(slot) for node in outside for slot in re.findall(r"slot (\d+)", node.status().get("waiting_for") or "")
        ]
        if not until(named, 15):
            give_up("no status names a slot")
        time.sleep(1)
        slot = max(named())
        for node in outside:
            tw("sign-off", "--config", node.config, "--slot", slot)
        if until(lambda: outside[0].status()["slot"] > slot and not outside[0].status()["waiting_for"], 8 + GRACE_S):
            nft("add table ip far\ndelete table ip far")  # those inside reach the ledger again
            return say(f"slot {slot} is signed off, and the chain goes on")
        say("still waiting:", outside[0].status()["slot"], outside[0].status()["waiting_for"])
    give_up("the sign-off did not help")
