"""Shared by the archive cases: a chain whose replicas prune, and a reader of the ledger's old entries."""

import json
import os
import subprocess
import threading
import time
from pathlib import Path

from ledger_tools import give_up
from small_chain import CHILDREN, DIR, TW, Chain, until


def folder(name):
    """Sets an archive up as docs/operating/ledger.md#archive says, and gives its setting."""
    os.makedirs(f"{DIR}/{name}", exist_ok=True)
    Path(f"{DIR}/{name}/tidewater-archive").touch()
    return f'[[ledger.archives]]\nfolder = "{DIR}/{name}"\n'


def start(archives, keep=1_000_000, block_ms=500, more="", settings={}, gateway=""):
    """The follower is not started."""

    def each(node):
        if node.role == "ledger":
            node.extra = f"[ledger]\nkeep_bytes = {keep}\n{more}\n{archives}"
        if node.role == "gateway":
            node.extra = gateway
        if node.role == "follower":
            node.extra = "[settlement]\nmax_catch_up_slots = 35"

    chain = Chain(followers=1, each=each, settings={"block_ms": block_ms, **settings})
    return chain.start(skip=chain.followers)


def load(chain, count=3, size=500, pause=0.2):
    """Sends until the event that it gives is set."""
    calm = threading.Event()

    def send():
        while not calm.wait(pause):
            chain.fill(chain.gateways[0], count, size)

    threading.Thread(target=send, daemon=True).start()
    return calm


def history(replica):
    return replica.status().get("history") or {"pruned_height": 0, "kept_bytes": 0, "archives": []}


def pruned(chain):
    return min(history(replica)["pruned_height"] for replica in chain.ledger)


def height(chain):
    return max(replica.status().get("height", 0) for replica in chain.ledger)


def need(test, seconds, why):
    until(test, seconds) or give_up(why)


def files(root, kinds=("blocks", "leaves", "epochs", "pieces")):
    """The ledger's files beneath an archive or a data folder, by their names."""
    found = {}
    for path, _, names in os.walk(root):
        parts = Path(path).parts
        at = next((i for i, part in enumerate(parts) if part in kinds), None)
        if at is not None:
            found.update({"/".join([*parts[at:], name]): Path(path, name) for name in names if "#" not in name})
    return found


def doctor(node):
    done = subprocess.run([TW, "doctor", "--config", node.config], capture_output=True, text=True, timeout=100)
    return done.returncode, done.stdout + done.stderr


def read_log(chain, node, seconds=60):
    """The settled log from index 0 as (index, id), and what went wrong."""
    words = [TW, "log", "--genesis", chain.genesis, "--node", node.url, "--level", "settled", "--json"]
    CHILDREN.append(reader := subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True))
    try:
        out, error = reader.communicate(timeout=seconds)
    except subprocess.TimeoutExpired:
        reader.kill()
        out, error = reader.communicate()[0], f"no end in {seconds} s"
    entries = [json.loads(line) for line in out.splitlines() if line.endswith("}")]
    return [(entry["index"], entry["id"]) for entry in entries], error.strip() if reader.returncode else None


class Bucket:
    """A bucket in memory, on this namespace's own loopback. `before(method, path)` runs ahead of each answer, and may give a status."""

    def __init__(self, port=9000):
        from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

        bucket, self.objects, self.before = self, {}, lambda method, path: None

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm, log_message = "HTTP/1.1", True, lambda *_: None

            def do_GET(self):
                length = int(self.headers.get("Content-Length", 0))
                sent = self.rfile.read(length)
                status, body = bucket.before(self.command, self.path), b""
                if not status and self.command == "PUT" and len(sent) == length:
                    bucket.objects[self.path] = sent
                elif not status:
                    body = bucket.objects.get(self.path, b"")
                self.send_response(status or (200 if self.path in bucket.objects else 404))
                for name, value in [
                    ("Content-Length", len(body)),
                    ("ETag", '"1"'),
                    ("Last-Modified", self.date_time_string()),
                ]:
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(body)

            do_PUT = do_GET

        class Server(ThreadingHTTPServer):
            request_queue_size, handle_error = 512, lambda *_: None

        threading.Thread(target=Server(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()
        Path(f"{DIR}/s3.key").write_text("test-id test-secret\n")
        os.environ.update(NO_PROXY="*", no_proxy="*")
        self.setting = (
            f'[[ledger.archives]]\nbucket = "http://127.0.0.1:{port}/history"\ncredentials = "{DIR}/s3.key"\n'
        )


def late_follower(chain):
    """Starts the follower once it would skip all entries so far, so that it has to read them from the ledger."""
    loaded, follower, slot = max(chain.promised) + 1, chain.followers[0], chain.gateways[0].status()["slot"]
    while chain.gateways[0].status().get("slot", 0) < slot + 78:
        chain.send(chain.gateways[0])
        time.sleep(1)
    follower.start()
    need(lambda: follower.status().get("settled", 0) > max(chain.promised), 60, "the follower is behind")
    follower.status()["first_index"] >= loaded or give_up("the follower has not skipped the entries")
    return follower
