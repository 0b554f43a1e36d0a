/** Bounds a client's open calls to one node. `crates/client/src/connections.rs` has the reasons. */

const MOST_CALLS = 16;

export class Turns {
  #open = 0;
  #answeredAt = -Infinity;
  readonly #waiting = new Set<() => void>();

  constructor(private readonly most = MOST_CALLS) {}

  /** Whether calls wait here, behind others that the node has answered within the last `ms`. */
  isMoving(ms: number): boolean {
    return this.#waiting.size > 0 && performance.now() - this.#answeredAt < ms;
  }

  /** Rejects with the signal's reason if that fires before the turn. */
  async run<T>(signal: AbortSignal, call: () => Promise<T>): Promise<T> {
    if (this.#open < this.most) this.#open++;
    else await this.#wait(signal);
    try {
      const answer = await call();
      this.#answeredAt = performance.now();
      return answer;
    } finally {
      const [next] = this.#waiting;
      if (next) next();
      else this.#open--;
    }
  }

  #wait(signal: AbortSignal): Promise<void> {
    return new Promise((resolve, reject) => {
      signal.throwIfAborted();
      const leave = () => (this.#waiting.delete(wake), reject(signal.reason as Error));
      const wake = () => (this.#waiting.delete(wake), signal.removeEventListener("abort", leave), resolve());
      signal.addEventListener("abort", leave, { once: true });
      this.#waiting.add(wake);
    });
  }
}

const all = new WeakMap<object, Map<string, Turns>>();

/** `client` is any object that only one client has. */
export function turnsOf(client: object, url: string): Turns {
  const nodes = all.get(client) ?? new Map<string, Turns>();
  const turns = nodes.get(url) ?? new Turns();
  all.set(client, nodes.set(url, turns));
  return turns;
}
