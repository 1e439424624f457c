import type { Result } from "./records.js";

const maxStops = 32;
/** Stands for all of the caller's request IDs. */
const anyId = "";

/**
 * The program's own IDs of writes that have failed. Each may have been the repeat of another client's write, which may still be
 * on its way. Later writes carry them, until the group says that it has stopped those attempts.
 */
export class Stops {
  /** With the line's count of attempts when each failed. */
  readonly #failedAt = new Map<string, number>();

  get ids(): string[] {
    return [...this.#failedAt.keys()];
  }

  add(id: string, sendings: number): void {
    const full = this.#failedAt.size === maxStops;
    if (full) this.#failedAt.clear();
    this.#failedAt.set(full ? anyId : id, sendings);
  }

  noteAnswer(sending: number, { saved, path }: Result): void {
    if (saved !== "yes" || !path.includes("stopped")) return;
    for (const [id, failedAt] of this.#failedAt) if (failedAt < sending) this.#failedAt.delete(id);
  }
}
