import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, rmSync, writeFileSync } from "node:fs";
import { createServer, request, type Server } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { text } from "node:stream/consumers";

import { Key } from "@tidewater/client";
import { type Devnet, ownHost, until } from "@tidewater/testing";
import type { Hex } from "viem";

import { ADAPTER, ETHREX, PATIENCE_MS, Program } from "./programs.js";
import { call, funded, range, Refusal } from "./wallet.js";

/** An adapter and its engine, with a proxy between them that notes which methods pass. */
export class Copy {
  engine!: Program;
  adapter!: Program;
  readonly passed = new Set<string>();
  /** Leaves the engine's folder as an earlier release would. */
  forgetsDeposits = false;
  /** Changes each request on its way to the engine. */
  rewrite = (body: string) => body;
  /** The engine gets a request that names one of these methods only once its promise is fulfilled. */
  readonly held = new Map<string, Promise<unknown>>();
  private readonly proxy: Server;

  private constructor(
    private readonly devnet: Devnet,
    private readonly dir: string,
    private readonly node: string,
  ) {
    this.proxy = createServer((incoming, outgoing) => {
      const fail = () => outgoing.destroy();
      text(incoming).then(async (body) => {
        for (const [, method = ""] of body.matchAll(/"method":"(.*?)"/g)) {
          this.passed.add(method);
          await this.held.get(method);
        }
        const sent = this.forgetsDeposits ? body.replace("tw_keepDeposits", "tw_keptDeposits") : this.rewrite(body);
        const headers = { ...incoming.headers, "content-length": String(Buffer.byteLength(sent)) };
        request(this.engine.url, { method: "POST", headers }, (answer) => {
          pipeline(answer, outgoing.writeHead(answer.statusCode ?? 502), () => undefined);
        })
          .on("error", fail)
          .end(sent);
      }, fail);
    });
    this.proxy.keepAliveTimeout = 0;
  }

  /** `changes` are to the Ethereum genesis file. */
  static async start(devnet: Devnet, name: string, node: string, changes: object = {}): Promise<Copy> {
    const copy = new Copy(devnet, join(devnet.dir, name), node);
    mkdirSync(copy.dir);
    const genesis = execFileSync(ADAPTER, ["genesis", "--chain-id", "1337", ...range(4).map((n) => funded(n).address)]);
    writeFileSync(join(copy.dir, "genesis.json"), JSON.stringify({ ...JSON.parse(String(genesis)), ...changes }));
    writeFileSync(join(copy.dir, "adapter.key"), Key.generate().toKeyFile(), { mode: 0o600 });
    await once(copy.proxy.listen(0, "127.0.0.1"), "listening");
    await copy.startEngine();
    await copy.startAdapter();
    return copy;
  }

  get url(): string {
    return this.adapter.url;
  }

  async startEngine(): Promise<void> {
    this.engine = await Program.start(ETHREX, [
      ...["--genesis", join(this.dir, "genesis.json"), "--dir", join(this.dir, "ethrex")],
      ...["--jwt-secret", join(this.dir, "jwt.hex"), "--listen", `${ownHost()}:0`],
    ]);
  }

  async startAdapter(env: object = {}): Promise<void> {
    const engine = `http://127.0.0.1:${(this.proxy.address() as AddressInfo).port}`;
    const args = [
      ...["run", "--genesis", this.devnet.genesisPath, "--node", this.node, "--key", join(this.dir, "adapter.key")],
      ...["--engine", engine, "--jwt-secret", join(this.dir, "jwt.hex"), "--listen", `${ownHost()}:0`],
    ];
    this.adapter = await Program.start(ADAPTER, args, env);
  }

  async ready(): Promise<void> {
    await until("the adapter", async () => (await fetch(`${this.url}/readyz`)).ok, PATIENCE_MS);
  }

  loseDisk(): void {
    rmSync(join(this.dir, "ethrex"), { recursive: true });
  }

  async stop(): Promise<void> {
    await Promise.all([this.adapter.stop(), this.engine.stop()]);
    this.proxy.close();
  }
}

const UNAVAILABLE = -32002;

/** Repeats a call while the adapter or its engine is down. Any other refusal is a failure. */
export async function insist<T = Hex>(copy: Copy, method: string, ...params: unknown[]): Promise<T> {
  const attempt = async () => {
    try {
      return { result: await call<T>(copy.url, method, ...params) };
    } catch (error) {
      if (error instanceof Refusal && error.code !== UNAVAILABLE) throw error;
    }
  };
  return (await until(method, attempt, PATIENCE_MS)).result;
}
