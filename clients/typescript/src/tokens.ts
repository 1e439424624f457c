import { isPassing, TagalongError } from "./error.js";

/** Gives a fresh token. All must name the same player. */
export type TokenSource = (signal: AbortSignal) => string | Promise<string>;

// The pause keeps a refused token from turning every call into a request to the login service.
const renewPauseMs = 1000;
const renewWithinMs = 30_000;

/** Holds the current bearer token, and asks its source for one at a time. */
export class Tokens {
  onRenewed: (token: string) => void = () => {};
  readonly #source: TokenSource | undefined;
  #current = "";
  #failure: unknown;
  #renewal: Promise<void> | undefined;
  #askedAt = -Infinity;
  /** On the cluster's clock. Infinity until an entry says when the token expires; zero once it is refused. */
  #dueAt = Infinity;

  constructor(token: string | TokenSource) {
    if (typeof token === "string") this.#current = token;
    else [this.#source, this.#dueAt] = [token, 0];
  }

  /** A player's token is a JWT. */
  get arePlayers(): boolean {
    return this.#current.split(".").length === 3;
  }

  /** Whether another attempt may fare better, perhaps with another token. */
  curable(error: TagalongError): boolean {
    return isPassing(error) || (error.code === "unauthenticated" && this.#source !== undefined);
  }

  async get(): Promise<string> {
    if (this.#dueAt === 0) await this.#renew();
    if (this.#current) return this.#current;
    throw new TagalongError("unauthenticated", `there is no token: ${this.#failure ?? "an empty one was given"}`);
  }

  refused(): void {
    this.#dueAt = 0;
    void this.#renew();
  }

  /** Gives a token in place of one that was refused, if need be after the source's pause. It may be the same one. */
  async replace(token: string): Promise<string> {
    this.refused();
    const next = await this.get();
    if (next !== token || !this.#source) return next;
    await new Promise((resolve) => setTimeout(resolve, renewPauseMs));
    this.refused();
    return this.get();
  }

  /** Plans a renewal for when a quarter of the token's remaining life is left. */
  expiresAt(expires: number, now: number): void {
    this.#dueAt = Math.min(this.#dueAt, expires - (expires - now) / 4);
  }

  renewIfDue(now: number): void {
    if (now >= this.#dueAt) void this.#renew();
  }

  #renew(): Promise<void> | undefined {
    if (this.#source && !this.#renewal && performance.now() - this.#askedAt >= renewPauseMs) {
      this.#askedAt = performance.now();
      this.#renewal = this.#ask(this.#source).finally(() => {
        this.#renewal = undefined;
      });
    }
    return this.#renewal;
  }

  async #ask(source: TokenSource): Promise<void> {
    const signal = AbortSignal.timeout(renewWithinMs);
    const late = new Promise<never>((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
    try {
      const token = await Promise.race([late, (async () => source(signal))()]);
      if (typeof token !== "string") throw new TypeError(`the token source gave ${typeof token}, not a string`);
      [this.#current, this.#dueAt] = [token, Infinity];
      this.onRenewed(token);
    } catch (failure) {
      this.#failure = failure;
    }
  }
}
