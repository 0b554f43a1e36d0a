/** Tables whose changes are noted, so that they can be hashed block by block, and undone. */

export interface Change {
  table: Table<unknown>;
  key: string;
  old: unknown;
}

/** Takes back all changes but the first `length`. */
export function undo(journal: Change[], length: number) {
  for (const { table, key, old } of journal.splice(length).reverse()) table.put(key, old);
}

/** Values are never changed in place. With a `base` it is an overlay, which starts with that table's rows and leaves it alone. */
export class Table<V> {
  readonly rows = new Map<string, V>();
  /** The keys for which an overlay no longer asks its base. */
  protected readonly hidden = new Set<string>();

  constructor(
    private readonly journal: Change[],
    private readonly base?: Table<V>,
  ) {}

  get(key: string): V | undefined {
    return this.base && !this.hidden.has(key) ? this.base.get(key) : this.rows.get(key);
  }

  set(key: string, value: V | undefined) {
    this.journal.push({ table: this, key, old: this.get(key) });
    this.put(key, value);
  }

  /** Changes a row without noting it. */
  put(key: string, value: V | undefined) {
    if (this.base) this.hidden.add(key);
    if (value === undefined) this.rows.delete(key);
    else this.rows.set(key, value);
  }
}
