"""Additions to small_chain: a headless Chromium, driven through its debugging pipe."""

import atexit
import itertools
import json
import os
import shutil
import signal
import subprocess

from ledger_tools import give_up
from small_chain import DIR


class Browser:
    def __init__(self):
        shutil.which("chromium") or give_up("chromium is not on PATH")
        (its_input, output), (source, its_output) = os.pipe(), os.pipe()
        flags = "--headless --no-sandbox --disable-gpu --disable-background-networking --remote-debugging-pipe"
        line = f"exec chromium {flags} --ignore-certificate-errors --user-data-dir={DIR}/browser 3<&0 4>&1 >/dev/null"
        self.process = subprocess.Popen(
            ["sh", "-c", line], stdin=its_input, stdout=its_output, stderr=subprocess.DEVNULL, start_new_session=True
        )
        atexit.register(os.killpg, self.process.pid, signal.SIGKILL)
        os.close(its_input), os.close(its_output)
        self.output, self.source, self.unread, self.numbers = os.fdopen(output, "wb"), source, b"", itertools.count()

    def call(self, method, session=None, **params):
        message = {"id": next(self.numbers), "method": method, "params": params}
        self.output.write(json.dumps(message | ({"sessionId": session} if session else {})).encode() + b"\0")
        self.output.flush()
        while True:
            while b"\0" not in self.unread:
                self.unread += os.read(self.source, 1 << 16) or give_up("the browser has ended")
            text, self.unread = self.unread.split(b"\0", 1)
            if (answer := json.loads(text)).get("id") == message["id"]:
                return answer.get("result", {})

    def open(self, url):
        """Gives a function from an element's id to its text."""
        target = self.call("Target.createTarget", url=url, newWindow=True)["targetId"]
        session = self.call("Target.attachToTarget", targetId=target, flatten=True)["sessionId"]

        def text(id):
            script = f"document.getElementById({json.dumps(id)})?.textContent ?? ''"
            return self.call("Runtime.evaluate", session, expression=script).get("result", {}).get("value", "")

        return text
