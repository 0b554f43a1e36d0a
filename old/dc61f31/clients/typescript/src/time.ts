/** Made once, since taking its stack trace would cost a twentieth of each send. */
const OVER = new DOMException("the call is over", "AbortError");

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

/** Runs `work` with a signal that fires after `ms`, with `outer`, or when the work is over. It leaves no timer behind. */
export async function within<T>(
  ms: number,
  outer: AbortSignal | undefined,
  work: (signal: AbortSignal) => Promise<T>,
): Promise<T> {
  outer?.throwIfAborted();
  const controller = new AbortController();
  const forward = () => controller.abort(outer?.reason);
  const expire = () => controller.abort(new DOMException(`no answer in ${ms} ms`, "TimeoutError"));
  const timer = ms < 2 ** 31 ? setTimeout(expire, ms) : undefined;
  outer?.addEventListener("abort", forward);
  try {
    return await work(controller.signal);
  } finally {
    clearTimeout(timer);
    outer?.removeEventListener("abort", forward);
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
