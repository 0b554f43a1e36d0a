import assert from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";

import { Client } from "@tidewater/client";

import { ROOT, until } from "./support.js";

const BINARY = process.env.TIDEWATER ?? `${ROOT}target/release/tidewater`;

export interface DevnetNode {
  name: string;
  role: "ledger" | "gateway" | "follower";
  pid: number;
  api: string;
}

/** A real `tidewater devnet` of a few gateways and 2 followers, in a folder of its own. */
export class Devnet {
  readonly genesis: string;
  readonly #killed = new Set<DevnetNode>();

  private constructor(
    private readonly child: ChildProcess,
    readonly dir: string,
    readonly genesisPath: string,
    readonly nodes: DevnetNode[],
  ) {
    this.genesis = readFileSync(genesisPath, "utf8");
  }

  /** Gateways are not ready until their `admission` answers, so that is started as soon as there is a genesis file. */
  static async start(gateways = 8, admission?: { url: string; start: (genesisPath: string) => void }): Promise<Devnet> {
    const dir = mkdtempSync(join(tmpdir(), "tidewater-web-"));
    const [home, listing] = [join(dir, "devnet"), join(dir, "devnet/cluster.json")];
    const child = spawn(
      BINARY,
      [
        "devnet",
        "--dir",
        home,
        "--gateways",
        String(gateways),
        "--followers",
        "2",
        ...(admission ? ["--admission", admission.url] : []),
      ],
      {
        stdio: ["ignore", "ignore", "inherit"],
      },
    );
    process.once("exit", () => child.kill("SIGINT"));
    await once(child, "spawn");
    if (admission) {
      await until("the genesis", () => existsSync(join(home, "layout.json")));
      admission.start(join(home, "genesis.json"));
    }
    await until("the devnet", () => child.exitCode !== null || existsSync(listing), 60_000);
    const { genesis, nodes } = JSON.parse(readFileSync(listing, "utf8")) as { genesis: string; nodes: DevnetNode[] };
    return new Devnet(child, dir, genesis, nodes);
  }

  node(role: DevnetNode["role"], place = 0): DevnetNode {
    const node = this.nodes.filter((each) => each.role === role)[place];
    assert(node);
    return node;
  }

  /** Sends SIGKILL to the leader of a slot that has only just begun, so that the next one has to take over. */
  async killLeader(allowed: (node: DevnetNode) => boolean = () => true): Promise<DevnetNode> {
    const client = new Client(this.genesis, [this.node("follower").api]);
    const { slot } = await client.status();
    const living = this.nodes.filter((node) => allowed(node) && !this.#killed.has(node));
    const leading = async () => {
      const now = await client.status();
      return now.slot > slot ? living.find(({ name }) => name === now.leader) : undefined;
    };
    // The draw can give one gateway no turn for a minute or more.
    const leader = await until("a new slot", leading, 120_000);
    this.#killed.add(leader);
    process.kill(leader.pid, "SIGKILL");
    return leader;
  }

  /** Runs a user's command against a node, and returns what it prints. */
  async run(command: string, node: DevnetNode, ...rest: string[]): Promise<string> {
    const args = [command, "--genesis", this.genesisPath, "--node", node.api, "--json", ...rest];
    return (await promisify(execFile)(BINARY, args)).stdout;
  }

  get fundedKeyPath(): string {
    return join(this.dir, "devnet/funded.key");
  }

  /** Queues a message from the funded key. */
  async enqueue(amount: number, payload: string) {
    const args = ["--genesis", this.genesisPath, "--key", this.fundedKeyPath, "--amount", String(amount), payload];
    await promisify(execFile)(BINARY, ["enqueue", ...args]);
  }

  async stop() {
    if (this.child.kill("SIGINT")) await once(this.child, "exit");
    rmSync(this.dir, { recursive: true });
  }
}
