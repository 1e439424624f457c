import { isSessionLost, TagalongError } from "./error.js";
import type { Answer } from "./records.js";
import { advance, tokensOf } from "./session.js";

/**
 * What a closed client's unsaved writes must carry when this one repeats them. In a session's text it is "ID=token".
 * Those tokens name the cut-off site, so no other call could be served with them.
 */
export class Handover {
  /** By request ID. */
  readonly #tokens = new Map<string, string>();
  /** The last repeat's token, which stands in for the site's runs so far. */
  #previous = "";

  static textOf(id: string, session: string): string {
    return tokensOf(session)
      .map((token) => `${encodeURIComponent(id)}=${token}`)
      .join(",");
  }

  /** Keeps the parts of a session that are for one request each, and gives the rest. */
  take(session: string): string[] {
    const parts = tokensOf(session);
    for (const part of parts.filter((text) => text.includes("="))) {
      const at = part.lastIndexOf("=");
      const id = decodeURIComponent(part.slice(0, at));
      this.#tokens.set(id, advance(this.#tokens.get(id) ?? "", "", part.slice(at + 1)));
    }
    return parts.filter((text) => !text.includes("="));
  }

  has(id: string): boolean {
    return this.#tokens.has(id);
  }

  sessionFor(id: string, held: string): string {
    return this.has(id) ? advance(`${this.#tokens.get(id)},${this.#previous}`, "", held) : held;
  }

  note(id: string, answer: Answer): void {
    if (isSessionLost(answer)) this.#tokens.delete(id);
    else if (!(answer instanceof TagalongError) && answer.saved && this.#tokens.delete(id))
      this.#previous = answer.session;
  }
}
