import { Refusal, TagalongError } from "./error.js";
import type { Answer } from "./records.js";

/** For one attempt. */
const maxStops = 32;
/** How many IDs a line gathers before it stops all of its caller's, which costs that caller's other clients a round trip. */
const maxKept = 512;
/** Keeps a full list short. */
const maxLength = 256;
/** Stands for all of the caller's request IDs. */
const anyId = "";

/**
 * The program's own IDs of writes that have failed. Each may have been the repeat of another client's write, which may still be
 * on its way. Later writes carry them, until the group says that it has stopped those attempts.
 */
export class Stops {
  /** With the line's count of attempts when each failed. */
  readonly #failedAt = new Map<string, number>();

  /** As many as one attempt can carry. */
  get ids(): string[] {
    return [...this.#failedAt.keys()].slice(0, maxStops);
  }

  add(id: string, sendings: number): void {
    const full = this.#failedAt.size === maxKept || id.length > maxLength;
    if (full) this.#failedAt.clear();
    this.#failedAt.set(full ? anyId : id, sendings);
  }

  noteAnswer(sending: number, carried: readonly string[], answer: Answer): void {
    const stored =
      answer instanceof TagalongError
        ? answer instanceof Refusal && answer.stopped && answer.code === "out_of_turn"
        : answer.saved === "yes" && answer.path.includes("stopped");
    for (const id of stored ? carried : []) if ((this.#failedAt.get(id) ?? 0) < sending) this.#failedAt.delete(id);
  }
}
