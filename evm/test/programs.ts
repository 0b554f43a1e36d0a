import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { dirname, join } from "node:path";

import { ROOT, until } from "@tidewater/testing";

export const TIDEWATER = process.env.TIDEWATER ?? `${ROOT}target/release/tidewater`;
export const LAB = join(dirname(TIDEWATER), "tidewater-lab");
export const ADAPTER = `${ROOT}evm/target/release/tidewater-evm`;
export const ETHREX = `${ROOT}evm/target/release/tidewater-ethrex`;

/** For any one thing to happen, on a busy machine too. */
export const PATIENCE_MS = 120_000;

/** A child process that prints its URL once it serves. */
export class Program {
  url = "";
  log = "";
  private isStopped = false;

  private constructor(private readonly child: ChildProcess) {}

  static async start(path: string, args: string[], env: object = {}): Promise<Program> {
    const child = spawn(path, args, { env: { ...process.env, ...env }, stdio: ["ignore", "pipe", "pipe"] });
    const [program, kill] = [new Program(child), () => child.kill("SIGKILL")];
    process.on("exit", kill);
    child.on("exit", () => process.off("exit", kill));
    child.on("close", (_, signal) => {
      if (signal && !program.isStopped) console.error(`${path} was ended by ${signal}: ${program.log}`);
    });
    child.stderr.on("data", (text) => (program.log += String(text)));
    child.stdout.on("data", (text) => (program.url ||= /http:\S+/.exec(String(text))?.[0] ?? ""));
    await until(path, () => program.url || child.exitCode !== null, PATIENCE_MS);
    if (!program.url) throw new Error(`${path} has ended: ${program.log}`);
    return program;
  }

  get exitCode(): number | null {
    return this.child.exitCode;
  }

  signal(signal: NodeJS.Signals): void {
    this.child.kill(signal);
  }

  async stop(signal: NodeJS.Signals = "SIGKILL"): Promise<void> {
    this.isStopped ||= this.child.signalCode === null;
    if (this.child.kill(signal)) await once(this.child, "exit");
  }
}
