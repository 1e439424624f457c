import type { Request } from "./records.js";
import { advance, receiptsIn, tokensOf } from "./session.js";

/**
 * What a closed client's unsaved writes must carry when this one repeats them. In a session's text it is "ID=token".
 * Those tokens name the cut-off site, so no other call could be served with them.
 */
export class Handover {
  /** By request ID. */
  readonly #tokens = new Map<string, string>();
  /** The last repeat's token, which stands in for the site's runs so far. */
  #previous = "";
  /** The ID of the last repeat that has gone on after a loss. */
  #mended = "";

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

  /** Gives what a repeat that is local again depends on. The session that it carried may cover its own first run. */
  causesOf({ id, session }: Request): string {
    return this.#tokens.get(id) ?? session;
  }

  noteSaved(id: string, token: string): void {
    if (this.#tokens.delete(id)) this.#previous = token;
  }

  /** Has a repeat go on without lost writes that it had seen, as a kept write does. Reports whether to send it again. */
  mend(id: string, remains: string): boolean {
    const tokens = this.#tokens.get(id);
    this.#tokens.delete(id);
    if (tokens === undefined || this.#mended === id) return false;
    this.#tokens.set(id, advance(receiptsIn(tokens), "", remains));
    [this.#mended, this.#previous] = [id, ""];
    return true;
  }
}
