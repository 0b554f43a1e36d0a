"""Users of the shipped clients, which hedge, fail over and share their waits: Rust's by `send --pipe`, and TypeScript's."""

import asyncio
import json
import subprocess
from pathlib import Path
from time import time as now

from .application import Application
from .record import Errand

TYPESCRIPT = Path(__file__).parents[2] / "clients/typescript"
# That library behind the lines of `send --pipe`.
PIPE = """
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

const [library, genesis, wait, ...nodes] = process.argv.slice(1);
const { BrokenPromiseError, Client, ExpiredError, NoAnswerError, UnconfirmedError } = await import(library);
const client = new Client(readFileSync(genesis, "utf8"), nodes);

function failure(error) {
  if (error instanceof UnconfirmedError) return { status: "unknown", promise: error.preconfirmation };
  if (error instanceof BrokenPromiseError) return { status: "unknown", broken: error.preconfirmation };
  if (error instanceof ExpiredError) return { status: "never_ordered" };
  return { status: error instanceof NoAnswerError ? "not_sent" : "undocumented" };
}

for await (const line of createInterface({ input: process.stdin })) {
  const { tag, transaction } = JSON.parse(line);
  client
    .submit(Buffer.from(transaction, "hex"), { wait })
    .then((promise) => ({ status: "promised", promise }))
    .catch((error) => ({ ...failure(error), error: String(error) }))
    .then((answer) => console.log(JSON.stringify({ tag, ...answer })));
}
"""
# The longest that a client may take to sign, to send, and to wait for a block.
PATIENCE_S = 140


class Libraries(Application):
    is_using_libraries = True

    async def use_library(self, language: str, level: str) -> None:
        names, genesis = self.dice.sample(self.gateways, 5), self.out / "genesis.json"
        urls, errands = [self.nodes[name].api for name in names], self.record.errands
        library = Path(self.options.get("typescript", TYPESCRIPT)) / "dist/index.js"
        words = ["node", "--input-type=module", "-e", PIPE, library, genesis, level, *urls]
        if language == "rust":
            words = [self.programs / "tidewater", "send", "--pipe", f"--wait={level}", f"--genesis={genesis}"]
            words += [f"--key={self.out / 'user.key'}", *(f"--node={url}" for url in urls)]
        with (self.out / "clients.log").open("a") as log:
            process = await asyncio.create_subprocess_exec(
                *map(str, words), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, limit=1 << 24
            )

        async def write(lines: asyncio.StreamWriter) -> None:
            while self.is_sending and self.is_using_libraries:
                for _ in range(self.dice.choice([1] * 9 + [11])):
                    sent = self.make("tight" if self.dice.random() < 0.05 else "plain")
                    lines.write(json.dumps({"transaction": sent.data.hex(), "tag": len(errands)}).encode() + b"\n")
                    errands.append(Errand(now(), language, level, names, sent.id))
                await asyncio.sleep(self.dice.expovariate(self.settings.libraries / 2))

        assert process.stdin and process.stdout
        self.spawn(write(process.stdin))
        try:
            while line := await process.stdout.readline():
                answer = json.loads(line)
                answer.pop("transaction", None)
                for promise in filter(None, map(answer.get, ("promise", "broken"))):
                    del promise["epochs"], promise["transaction"]
                errands[answer["tag"]].answers.append((now(), answer))
            self.fail("a client has ended", language, level, await process.wait())
        finally:
            if process.returncode is None:
                process.kill()

    async def await_libraries(self) -> None:
        while any(not errand.answers and now() < errand.time + PATIENCE_S for errand in self.record.errands):
            await asyncio.sleep(0.5)
