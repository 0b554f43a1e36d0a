import { execFileSync } from "node:child_process";
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer, request } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";

import { type Hex, zeroAddress, zeroHash } from "viem";

import { ADAPTER, ETHREX, Program } from "./programs.js";
import { call, funded } from "./wallet.js";

export interface Block {
  hash: Hex;
  number: Hex;
  gasUsed: Hex;
}

const ORIGIN = { extraData: "0x", parentBeaconBlockRoot: zeroHash, mixHash: zeroHash };

/** An engine whose blocks the test makes, so that it can age and undo them at will. Calls to `url` need no secret. */
export class Engine {
  url = "";
  /** Of the last block that was added. */
  time = 0;
  private readonly proxy = createServer((incoming, outgoing) => {
    const headers = { "content-type": "application/json", authorization: `Bearer ${this.token()}` };
    const passed = request(this.program.url, { method: "POST", headers }, (answer) => answer.pipe(outgoing));
    incoming.pipe(passed).on("error", () => outgoing.destroy());
  });

  private program!: Program;
  /** Of the open block. */
  private id = 0;

  private constructor(private readonly dir: string) {}

  /** `changes` are to the genesis file. */
  static async start(changes: object = {}): Promise<Engine> {
    const dir = mkdtempSync(join(tmpdir(), "tidewater-engine-"));
    const genesis = execFileSync(ADAPTER, ["genesis", "--chain-id", "1337", funded(0).address]);
    writeFileSync(join(dir, "genesis.json"), JSON.stringify({ ...JSON.parse(String(genesis)), ...changes }));
    const engine = new Engine(dir);
    await engine.launch();
    engine.proxy.keepAliveTimeout = 0;
    await once(engine.proxy.listen(0, "127.0.0.1"), "listening");
    engine.url = `http://127.0.0.1:${(engine.proxy.address() as AddressInfo).port}`;
    return engine;
  }

  head(): Promise<Block> {
    return call<Block>(this.url, "eth_getBlockByNumber", "latest", false);
  }

  async add(...raws: Hex[]): Promise<Block> {
    await this.open();
    await this.extend(...raws);
    return this.close();
  }

  async open(rules = 7): Promise<void> {
    const [parent, timestamp] = [(await this.head()).hash, ++this.time];
    const opening = { parent, timestamp, coinbase: zeroAddress, rules, origin: ORIGIN, credits: [] };
    this.id = await call(this.url, "tw_openBlock", opening);
  }

  async extend(...raws: Hex[]): Promise<void> {
    const offers = raws.map((raw) => ({ raw }));
    await call(this.url, "tw_extendBlock", this.id, offers);
  }

  /** Gives how many it has tried. */
  async force(raws: Hex[]): Promise<number> {
    return (await call<[unknown, number]>(this.url, "tw_forceIntoBlock", this.id, raws))[1];
  }

  async close(): Promise<Block> {
    await this.choose((await call<Block>(this.url, "tw_closeBlock", this.id, ORIGIN)).hash);
    return this.head();
  }

  async choose(headBlockHash: Hex): Promise<void> {
    const fork = { headBlockHash, safeBlockHash: zeroHash, finalizedBlockHash: zeroHash };
    await call(this.url, "tw_chooseHead", fork);
  }

  async restart(): Promise<void> {
    await this.program.stop();
    await this.launch();
  }

  async stop(): Promise<void> {
    await this.program.stop();
    this.proxy.close().closeAllConnections();
    rmSync(this.dir, { recursive: true });
  }

  private async launch(): Promise<void> {
    const files = Object.entries({ "--genesis": "genesis.json", "--dir": "ethrex", "--jwt-secret": "jwt.hex" });
    const args = files.flatMap(([option, name]) => [option, join(this.dir, name)]);
    this.program = await Program.start(ETHREX, [...args, "--listen", "127.0.0.1:0"]);
  }

  private token(): string {
    const parts = [{ alg: "HS256", typ: "JWT" }, { iat: Math.floor(Date.now() / 1000) }];
    const signed = parts.map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
    const secret = Buffer.from(readFileSync(join(this.dir, "jwt.hex"), "utf8"), "hex");
    return `${signed}.${createHmac("sha256", secret).update(signed).digest("base64url")}`;
  }
}
