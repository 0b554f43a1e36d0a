/** Made once, since taking its stack trace would cost a twentieth of each send. */
export const OVER = new DOMException("the call is over", "AbortError");

/** Makes its signal only when that is asked for. Making and firing one costs a third of a signature, and most sends need none. */
export class LazyAbort {
  aborted = false;
  #reason: unknown;
  #controller?: AbortController;

  get signal(): AbortSignal {
    this.#controller ??= new AbortController();
    if (this.aborted) this.#controller.abort(this.#reason);
    return this.#controller.signal;
  }

  abort(reason: unknown) {
    [this.aborted, this.#reason] = [true, reason];
    this.#controller?.abort(reason);
  }
}

/** Rejects with the signal's reason if it fires first. */
export function sleep(ms: number, signal: AbortSignal): Promise<void> {
  return new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const abort = () => {
      clearTimeout(timer);
      reject(signal.reason as Error);
    };
    const timer = setTimeout(() => {
      signal.removeEventListener("abort", abort);
      resolve();
    }, ms);
    signal.addEventListener("abort", abort, { once: true });
  });
}

export function isTimeout(reason: unknown): boolean {
  return reason instanceof DOMException && reason.name === "TimeoutError";
}

/** Calls `end` after `ms`, or when `outer` fires. The function that it gives calls that off. */
export function limit(ms: number, outer: AbortSignal | undefined, end: (reason: Error) => void): () => void {
  outer?.throwIfAborted();
  const forward = () => end(outer?.reason as Error);
  const expire = () => end(new DOMException(`no answer in ${ms} ms`, "TimeoutError"));
  const timer = ms < 2 ** 31 ? setTimeout(expire, ms) : undefined;
  outer?.addEventListener("abort", forward);
  return () => {
    clearTimeout(timer);
    outer?.removeEventListener("abort", forward);
  };
}

/** Runs `work` with a signal that fires after `ms`, with `outer`, or when the work is over. It leaves no timer behind. */
export async function within<T>(
  ms: number,
  outer: AbortSignal | undefined,
  work: (signal: AbortSignal) => Promise<T>,
): Promise<T> {
  const controller = new AbortController();
  const callOff = limit(ms, outer, (reason) => controller.abort(reason));
  try {
    return await work(controller.signal);
  } finally {
    callOff();
    controller.abort(OVER);
  }
}

/** Rejects if `promise` is pending for `ms`, or when the signal fires, whether or not its own work notices that. */
export function promptly<T>(promise: Promise<T>, ms: number, outer?: AbortSignal): Promise<T> {
  // If the signal has fired already, nobody else would hear of its failure.
  promise.catch(() => undefined);
  return within(ms, outer, (signal) => {
    return new Promise<T>((resolve, reject) => {
      signal.addEventListener("abort", () => reject(signal.reason as Error));
      promise.then(resolve, reject);
    });
  });
}
