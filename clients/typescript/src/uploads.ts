/** Large submissions take turns. `crates/client/src/uploads.rs` is its twin, and has the reasons for each figure. */

const [MOST_UPLOADS, LEAST_WINDOW, GOOD_MS] = [48, 264 << 10, 2000];

export interface Turn {
  readonly askedAt: number;
  /** False while it waits. */
  isDue: boolean;
  /** Passes it on, or stops the wait. */
  end(isSaved: boolean): void;
}

export class Uploads {
  savedAt = -Infinity;
  #window = 2 * LEAST_WINDOW;
  readonly #open = { count: 0, bytes: 0 };
  /** Oldest first. Each starts its upload if there is room, and says whether there was. */
  readonly #waiting = new Set<() => boolean>();

  /** If the turn is not due at once, `onDue` is called when it is. */
  turn(bytes: number, onDue: () => void): Turn {
    let [began, isOver] = [0, false];
    const open = this.#open;
    const start = () => {
      if (open.count === MOST_UPLOADS || open.bytes + bytes > this.#window) return false;
      [open.count, open.bytes, began, turn.isDue] = [open.count + 1, open.bytes + bytes, performance.now(), true];
      return true;
    };
    const wake = () => start() && (queueMicrotask(() => isOver || onDue()), true);
    const end = (isSaved: boolean) => {
      isOver = true;
      if (!this.#waiting.delete(wake)) this.#finish(bytes, performance.now() - began, isSaved);
      for (const next of this.#waiting) if (!next() || !this.#waiting.delete(next)) break;
    };
    const turn = { askedAt: performance.now(), isDue: false, end };
    if (this.#waiting.size > 0 || !start()) this.#waiting.add(wake);
    return turn;
  }

  #finish(bytes: number, tookMs: number, isSaved: boolean) {
    this.#open.count--;
    this.#open.bytes -= bytes;
    if (isSaved) this.savedAt = performance.now();
    if (tookMs > GOOD_MS) this.#window = Math.max(this.#window - bytes, LEAST_WINDOW);
    else if (isSaved) this.#window = Math.min(this.#window + bytes, MOST_UPLOADS * LEAST_WINDOW);
  }
}
