import type { Budget } from "./budget.js";
import type { Shared } from "./connection.js";
import { isUnserved } from "./detour.js";
import { backoff, TagalongError } from "./error.js";
import type { Lifeline } from "./lifeline.js";
import type { Link } from "./link.js";
import type { Past } from "./past.js";
import type { Routes } from "./routes.js";
import type { WatchQueue } from "./watchqueue.js";

const longestPauseMs = 2000;

/** What an operation needs of its client. */
export interface Context extends Shared {
  readonly routes: Routes;
  /** Those under way. */
  readonly operations: Set<Operation>;
  /** Whether each method that has answered is a write, by function and name. */
  readonly writes: Map<string, boolean>;
  readonly lifeline: Lifeline;
  readonly budget: Budget;
  readonly watchQueue: WatchQueue;
  /** Only a flush still makes calls. */
  closing: boolean;
  closed: boolean;
}

/**
 * A call or a watch, across its attempts. Every event, be it an answer, a timer or news of an entry,
 * only notes what happened and calls `step`, which decides from the state alone what to do next.
 */
export abstract class Operation {
  protected deadline: number = Number.POSITIVE_INFINITY;
  protected finished = false;
  protected failures = 0;
  protected failedAt: Link | undefined;
  protected lastError: TagalongError | undefined;
  protected retryAt = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;
  readonly #abort = () => this.cancel("its signal was aborted");

  constructor(
    protected readonly context: Context,
    readonly past: Past,
    private readonly signal: AbortSignal | undefined,
  ) {}

  start(): void {
    this.context.routes.heed();
    this.context.routes.suspect(...this.past.detour.avoided); // which brings in a spare
    this.past.users++;
    this.context.operations.add(this);
    this.context.lifeline.expectAnswers(this.context);
    this.signal?.addEventListener("abort", this.#abort);
    if (this.signal?.aborted) this.#abort();
    else if (this.context.closed) this.cancel("the client was closed");
    else this.step();
  }

  cancel(why: string): void {
    if (!this.finished) this.fail(new TagalongError("cancelled", why));
  }

  abstract step(): void;

  protected abstract fail(error: TagalongError): void;

  protected finish(): void {
    this.finished = true;
    this.past.users--;
    this.past.usedAt = performance.now();
    clearTimeout(this.#timer);
    this.context.operations.delete(this);
    this.signal?.removeEventListener("abort", this.#abort);
  }

  protected stepAt(time: number): void {
    clearTimeout(this.#timer);
    if (this.finished) return;
    // A longer delay overflows, and fires at once.
    this.#timer = setTimeout(() => this.step(), Math.min(Math.ceil(time - performance.now()), 2 ** 30));
  }

  /** Plans another attempt after an error, or ends the operation with it. */
  protected setback(link: Link, error: TagalongError): void {
    if (error.retryAfterMs > 0) {
      this.#comeBack(error);
      return;
    }
    [this.failedAt, this.lastError] = [link, error];
    if (!this.context.tokens.curable(error)) {
      this.fail(error);
      return;
    }
    const [now, firstMs] = [performance.now(), error.code === "overloaded" ? 32 : 4];
    // A pause must leave time for the attempt that follows it.
    const longestMs = Math.min(Math.max((this.deadline - now) / 2, firstMs), 1000);
    this.retryAt = now + backoff(this.failures++, firstMs, longestMs);
    if (isUnserved(error)) this.blame(link);
    this.step();
  }

  /** Notes that an entry has failed the operation, or has kept it waiting to the end. */
  protected blame(link: Link): void {
    this.past.detour.note(link);
    this.context.routes.suspect(link);
  }

  /** Chooses the entry for the next attempt. */
  protected pick(except?: { has(link: Link): boolean }): Link | undefined {
    const { tiedTo, insists, detour } = this.past;
    return this.context.routes.pick({ tiedTo, insists, failedAt: this.failedAt, avoided: detour.avoided, except });
  }

  /** Keeps the group's calls from a node that has refused one. Those refused together don't return together. */
  #comeBack(refusal: TagalongError): void {
    this.lastError = refusal;
    this.retryAt = performance.now() + Math.min(refusal.retryAfterMs, longestPauseMs) * (0.5 + Math.random());
    this.past.pausedUntil = this.retryAt;
    if (this.outlastsRefusal()) this.step();
    else this.fail(refusal);
  }

  /** Reports whether to go on after a refusal that says when to come back, and pays for that. */
  protected outlastsRefusal(): boolean {
    return true;
  }

  /** The time that an attempt at an entry says it was sent at. */
  protected sentAt(link: Link): number {
    return this.context.clock.sentAt(() => this.context.routes.hasStandby(link));
  }

  /** Ends the operation if every entry refuses the client for good, and reports whether it did. */
  protected failIfShutOut(): boolean {
    const { failure } = this.context.routes;
    if (failure && !this.context.tokens.curable(failure)) this.fail(failure);
    return this.finished;
  }
}
