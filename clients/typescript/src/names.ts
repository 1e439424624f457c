import type { Shared } from "./connection.js";
import { TagalongError } from "./error.js";
import { fetchJson } from "./fetch.js";
import type { Routes } from "./routes.js";

/** Spare names for new groups. A group with such a name is born near the player, and its first call is as fast as any other. */
export interface Names {
  /** Gives an unused name, at once if one is spare. Keep it for retries: it always names the same group. */
  next(): Promise<string>;
}

const spareNames = 2;
const spareLastsMs = 10 * 60_000; // after a quarter of an hour, a name's first call goes by the directory
const awayLastsMs = 20_000; // a phone between two cells changes entries every few seconds
const restAfterFailureMs = 30_000;
const answerWithinMs = 5000;

export class SpareNames implements Names {
  #spare: string[] = [];
  #from: string | undefined;
  #thereAt = 0;
  #mintedAt = 0;
  #restUntil = 0;

  constructor(
    private readonly context: Shared & { readonly routes: Routes; readonly closing: boolean },
    private readonly functionName: string,
    private readonly prefix: string,
  ) {}

  async next(): Promise<string> {
    const spare = Date.now() - this.#mintedAt < spareLastsMs ? this.#spare.shift() : undefined;
    const name = spare ?? (await this.#mint(1))[0];
    this.tend();
    return name;
  }

  /** Renews the spare names if they are used up, old, or from an entry that the player has left. */
  tend(): void {
    const home = this.context.routes.home?.url;
    const nearby = this.context.routes.links.some(({ url, outSince }) => url === this.#from && outSince === undefined);
    if (this.#from === home || nearby) this.#thereAt = Date.now(); // a neighbour's names are nearly as good as home's
    const near = Date.now() - this.#thereAt < awayLastsMs;
    const good = this.#spare.length > 0 && near && Date.now() - this.#mintedAt < spareLastsMs / 2;
    if (good || performance.now() < this.#restUntil) return;
    this.#restUntil = performance.now() + restAfterFailureMs;
    this.#mint(spareNames).then(
      (names) => {
        [this.#spare, this.#from, this.#mintedAt, this.#restUntil] = [names, home, Date.now(), 0];
      },
      () => {}, // next() reports it
    );
  }

  /** Asks the entry, and then the others. */
  async #mint(count: number): Promise<[string, ...string[]]> {
    const { context } = this;
    if (context.closing) throw new TagalongError("cancelled", "the client was closed");
    const { home, links } = context.routes;
    const token = await context.tokens.get();
    let failure = new TagalongError("unavailable", "no entry is in reach");
    for (const { url } of new Set(home ? [home, ...links] : links)) {
      try {
        const { names } = await fetchJson<{ names: string[] }>(
          context,
          `${url}/v1/names/${encodeURIComponent(this.functionName)}`,
          token,
          AbortSignal.timeout(answerWithinMs),
          { prefix: this.prefix, count },
        );
        if (names?.length) return names as [string, ...string[]];
      } catch (error) {
        failure = error as TagalongError;
        if (!["unavailable", "timeout", "no_quorum"].includes(failure.code)) break;
      }
    }
    throw failure;
  }
}
