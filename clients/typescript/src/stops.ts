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
  readonly #all = new Map<string, { failedAt: number; recent: boolean }>();

  /** As many as one attempt can carry. A site takes no write that has any, so in a cut the recent ones wait. */
  ids(inCut: boolean): string[] {
    return [...this.#all].flatMap(([id, { recent }]) => (inCut && recent ? [] : id)).slice(0, maxStops);
  }

  /** Takes the line's count of attempts. A recent ID was made after the client took the group over, so it is no predecessor's. */
  add(id: string, failedAt: number, recent: boolean): void {
    const full = this.#all.size === maxKept || id.length > maxLength;
    if (full) this.#all.clear();
    this.#all.set(full ? anyId : id, { failedAt, recent: recent && !full });
  }

  noteAnswer(sending: number, carried: readonly string[], answer: Answer): void {
    const stored =
      answer instanceof TagalongError
        ? answer instanceof Refusal && answer.stopped && answer.code === "out_of_turn"
        : answer.saved === "yes" && answer.path.includes("stopped");
    for (const id of stored ? carried : []) if ((this.#all.get(id)?.failedAt ?? 0) < sending) this.#all.delete(id);
  }
}
