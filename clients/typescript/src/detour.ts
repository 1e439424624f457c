import type { TagalongError } from "./error.js";
import type { Link } from "./link.js";

const lastsMs = 60_000;

/** Whether an error may mean that the entry is cut off, perhaps together with its neighbours, who would then see nothing wrong. */
export function isUnserved({ code }: TagalongError): boolean {
  return code === "no_quorum" || code === "timeout" || code === "stale";
}

/**
 * Holds the last three entries that could not serve a group, since one last did. After two such failures the group's
 * calls and watches prefer any other entry, whatever is said of it: across a partition, each side calls the other silent.
 */
export class Detour {
  #failed: Link[] = [];
  #at = 0;

  get avoided(): readonly Link[] {
    return this.#recent.length > 1 ? this.#failed : [];
  }

  note(failed: Link): void {
    [this.#failed, this.#at] = [[...this.#recent.slice(-2), failed], performance.now()];
  }

  end(): void {
    this.#failed = [];
  }

  get #recent(): Link[] {
    return performance.now() - this.#at < lastsMs ? this.#failed : [];
  }
}
