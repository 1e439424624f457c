import type { Connection } from "./connection.js";
import { TagalongError } from "./error.js";
import type { Link } from "./link.js";
import { type Context, Operation } from "./operation.js";
import type { Past } from "./past.js";
import type { Answer } from "./records.js";
import { type Reply, replyOf } from "./reply.js";
import { Condition } from "./routes.js";

export interface CallOptions {
  /** Makes a write apply at most once. Leave it out, unless this repeats an earlier call. */
  readonly id?: string | undefined;
  /** For all attempts together. The default is 5,000. */
  readonly timeoutMs?: number;
  readonly signal?: AbortSignal;
}

const defaultTimeoutMs = 5000;
const longestAttemptMs = 60_000;
/** Time past the deadline for an entry's own account of it to arrive, which may say that nothing was applied. */
const graceMs = 250;
const maxOpen = 3;
const clockJumpMs = 10_000;

/** One call: tried again, and at a second entry, under one request ID until it is answered or its time is up. */
export class Call<T> extends Operation {
  protected override readonly deadline: number;
  readonly #halfway: number;
  /** The entries that haven't answered, and when each was asked. */
  readonly #open = new Map<Link, number>();
  #id: string;
  /** The clock's setting when the ID was made, unless it is the caller's own. */
  #mintedAtOffset: number | undefined;
  #attempts = 0;
  #hedged = false;
  /** Attempts that may have changed state, or yet may. */
  #doubtful = 0;

  constructor(
    context: Context,
    past: Past,
    private readonly method: string,
    private readonly argument: Uint8Array,
    options: CallOptions,
    private readonly resolve: (reply: Reply<T>) => void,
    private readonly reject: (error: TagalongError) => void,
  ) {
    super(context, past, options.signal);
    this.#id = options.id ?? "";
    const [now, timeoutMs] = [performance.now(), options.timeoutMs ?? defaultTimeoutMs];
    this.deadline = now + timeoutMs;
    this.#halfway = now + timeoutMs / 2;
  }

  step(): void {
    if (this.finished || this.failIfShutOut()) return;
    const { routes } = this.context;
    const now = performance.now();
    const end = this.deadline + (this.#open.size > 0 ? graceMs : 0);
    if (!(now < end)) {
      this.fail(this.lastError ?? routes.failure ?? new TagalongError("timeout", "no answer came in time"));
      return;
    }
    if (now >= this.retryAt && now < this.deadline && this.past.admit(this)) {
      const next = routes.pick({ tiedTo: this.past.tiedTo, failedAt: this.failedAt, except: this.#open });
      if (next?.connection && this.#isWorthTrying(next, now)) void this.#attempt(next, next.connection);
      // An entry and its standby may fail together, and neither report the other. Suspecting them brings in a spare.
      else if (!next && this.#open.size > 1 && this.#allSilent(now)) routes.suspect(...this.#open.keys());
    }
    this.stepAt(Math.min(end, now < this.retryAt ? this.retryAt : now + routes.patienceMs));
  }

  /** Another entry is tried if all that have the call are out, or unusually silent. */
  #isWorthTrying(next: Link, now: number): boolean {
    const { routes } = this.context;
    const best = Math.min(...[...this.#open.keys()].map((link) => routes.condition(link)));
    const out = best > Condition.cutOff || (best === Condition.cutOff && !this.past.causal);
    if (out) return routes.condition(next) < best;
    return (
      routes.condition(next) === Condition.fit &&
      this.#open.size < maxOpen &&
      this.#allSilent(now) &&
      this.#payForHedge(now)
    );
  }

  /** A call that has used half its time passes the budget, or it could fail for want of a hedge. */
  #payForHedge(now: number): boolean {
    const { routes } = this.context;
    if (!this.#hedged && (routes.affordsHedge || now > this.#halfway)) {
      this.#hedged = true;
      routes.noteHedge();
    }
    return this.#hedged;
  }

  #allSilent(now: number): boolean {
    const heardAt = [...this.#open].map(([link, askedAt]) => Math.max(askedAt, link.connection?.heardAt ?? 0));
    return now - Math.max(...heardAt) >= this.context.routes.patienceMs;
  }

  async #attempt(link: Link, connection: Connection): Promise<void> {
    const askedAt = performance.now();
    this.#open.set(link, askedAt);
    link.attempts++;
    const obstacle = this.past.isHeldBy(connection) ? undefined : await this.bringUnsaved(link, connection);
    const answer = this.finished ? undefined : (obstacle ?? (await this.#send(link, connection)));
    link.attempts--;
    this.#open.delete(link);
    if (this.finished || !answer) return;
    if (answer instanceof TagalongError) {
      this.setback(link, answer);
      return;
    }
    this.finish();
    this.resolve(replyOf(answer, this.#id, link.label, this.#attempts));
    const { routes } = this.context;
    routes.trust(link, performance.now() - askedAt);
    for (const [loser, at] of this.#open) {
      if (at < askedAt && (loser.connection?.heardAt ?? 0) < at) routes.suspect(loser);
    }
  }

  async #send(link: Link, connection: Connection): Promise<Answer> {
    const { clock } = this.context;
    // Made only now that an entry has told the time.
    if (!this.#id) [this.#id, this.#mintedAtOffset] = [clock.newId(), clock.offsetMs];
    const request = {
      ...this.past.name,
      method: this.method,
      argument: this.argument,
      id: this.#id,
      freshId: this.#mintedAtOffset !== undefined,
      session: this.past.session,
      timeoutMs: Math.ceil(Math.min(Math.max(this.deadline - performance.now(), 1), longestAttemptMs)),
    };
    this.#attempts++;
    this.#doubtful++;
    const answer = await connection.call(request);
    if (!this.finished) this.past.absorb(request, answer, link, connection);
    if (!(answer instanceof TagalongError) || answer.applied === "unknown") return answer;
    this.#doubtful--;
    return (await this.#dropMisdatedId(answer, connection)) ? this.#send(link, connection) : answer;
  }

  /** If the device's clock was changed, the ID has a wrong date. While it has had no effect, another can replace it. */
  async #dropMisdatedId(refusal: TagalongError, connection: Connection): Promise<boolean> {
    const offset = this.#mintedAtOffset;
    if (offset === undefined || (refusal.code !== "bad_request" && refusal.code !== "request_expired")) return false;
    await connection.ping();
    const misdated = Math.abs(this.context.clock.offsetMs - offset) > clockJumpMs;
    if (!misdated || this.finished || this.#doubtful > 0) return false;
    this.#id = "";
    return true;
  }

  protected override finish(): void {
    super.finish();
    this.past.dismiss(this);
    this.context.routes.noteCallEnded();
  }

  protected fail({ code, detail }: TagalongError): void {
    this.finish();
    this.reject(new TagalongError(code, detail, this.#doubtful > 0 ? "unknown" : "no", this.#id || undefined));
  }
}
