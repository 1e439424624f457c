import { timeOfId } from "./clock.js";
import { type Connection, carryMs } from "./connection.js";
import { isSessionLost, TagalongError } from "./error.js";
import type { Holder, Place } from "./line.js";
import type { Link } from "./link.js";
import { type Context, Operation } from "./operation.js";
import type { Past } from "./past.js";
import type { Answer } from "./records.js";
import { type Reply, replyOf } from "./reply.js";
import { Condition } from "./routes.js";

export interface CallOptions {
  /**
   * Makes a write apply at most once. Leave it out, unless this repeats an earlier call.
   * That call may count, so any error but `conflict` then says `applied: "unknown"`.
   */
  readonly id?: string | undefined;
  /** For all attempts together. The default is 5,000. */
  readonly timeoutMs?: number;
  readonly signal?: AbortSignal;
  /** Lets a write overtake, and be overtaken by, the client's others to its group. One that is held up then delays no other. */
  readonly unordered?: boolean;
}

const defaultTimeoutMs = 5000;
const longestAttemptMs = 60_000;
/** Time past the deadline for an entry's own account of it to arrive, which may say that nothing was applied. */
const graceMs = 250;
/** A call that is held back takes this long to fail, so that a caller who tries again at once doesn't spin. */
const heldBackMs = 5;
const maxOpen = 3;
/** A call that has waited this long is hedged whatever else its entries answer, and whatever is said of the others. */
const overdueAfterMs = 1000;
/** How often a call looks whether an entry has told the time. */
const clockPollMs = 5;
const clockJumpMs = 10_000;
/** A group remembers a request ID for at least this long. */
const rememberedMs = 60_000;

/** An attempt's end that calls for another, with no pause. */
const again = Symbol();

let started = 0;

/** One call: tried again, and at a second entry, under one request ID until it is answered or its time is up. */
export class Call<T> extends Operation implements Holder {
  protected override deadline: number;
  fresh: boolean;
  readonly #began = performance.now();
  readonly #halfway: number;
  readonly #unordered: boolean;
  readonly #kind: string;
  #serial = ++started;
  /** Of its session, before it began. */
  #losses = this.past.losses;
  #place: Place | undefined;
  /** The entries that haven't answered, and when each was asked. */
  readonly #open = new Map<Link, number>();
  #id: string;
  /** The clock's setting when the ID was made, unless it is the caller's own. */
  #mintedAtOffset: number | undefined;
  #attempts = 0;
  #hedged = false;
  /** It has no place, and so must not run as a write. */
  #asRead = false;
  /** An attempt has gone with its place, and so could write. */
  #sentInLine = false;
  /** An attempt has said that the client knows it for a write. */
  #sentAsWrite = false;
  /** Attempts that may have changed state, or yet may. */
  #doubtful = 0;
  /** Of a call-off's method. */
  #lender: Holder | undefined;

  constructor(
    context: Context,
    past: Past,
    readonly method: string,
    private readonly argument: Uint8Array,
    options: CallOptions,
    private readonly resolve: (reply: Reply<T>) => void,
    private readonly reject: (error: TagalongError) => void,
  ) {
    super(context, past, options.signal);
    this.#id = options.id ?? "";
    this.fresh = !this.#id;
    this.#unordered = options.unordered ?? false;
    this.#kind = JSON.stringify([past.name.function, method]);
    const timeoutMs = options.timeoutMs ?? defaultTimeoutMs;
    this.deadline = this.#began + timeoutMs;
    this.#halfway = this.#began + timeoutMs / 2;
  }

  /** Made only when an attempt needs it, by when an entry has told the time. */
  get id(): string {
    const { clock } = this.context;
    if (!this.#id) [this.#id, this.#mintedAtOffset] = [clock.newId(), clock.offsetMs];
    return this.#id;
  }

  get underWay(): boolean {
    return this.#open.size > 0;
  }

  get writes(): boolean {
    return this.context.writes.get(this.#kind) === true;
  }

  /** A site may hold another client's run under this call's ID. Such an ID is older than the session that came with it. */
  get #mayRepeatLocalWrite(): boolean {
    return !this.fresh && !this.past.ownerRunsWrites && timeOfId(this.#id) <= this.past.addedAt;
  }

  get handedOver(): boolean {
    return this.past.handover.has(this.#id);
  }

  override start(): void {
    const { pausedUntil } = this.past;
    if (this.handedOver) this.context.writes.set(this.#kind, true);
    const writes = this.context.writes.get(this.#kind);
    // Even a refusal is work for the node. But a repeat needs its place in the line.
    if (!this.#place && this.#began < pausedUntil && !this.#mayRepeatLocalWrite) {
      const detail = "the call was not sent, since the group's node has more calls than it can run";
      this.lastError = new TagalongError("overloaded", detail, "no", undefined, Math.ceil(pausedUntil - this.#began));
      this.deadline = this.retryAt = this.#began + heldBackMs;
      this.#noteFailure(this.lastError);
    } else if (!this.#place) {
      const refusal = this.#join(writes);
      if (refusal) [this.lastError, this.deadline] = [refusal, this.#began];
    }
    super.start();
  }

  /** Gives the refusal of a write that the client has no room to keep. A call that isn't known then goes as a read. */
  #join(writes: boolean | undefined): TagalongError | undefined {
    const refusal = this.context.refuseWrite(this.past);
    this.#asRead = writes === false || refusal !== undefined;
    if (!this.#asRead && !this.#unordered) this.#place = this.past.line.join(this, this.#serial, !writes);
    return writes ? refusal : undefined;
  }

  /** Takes in that a deploy has turned the call into a write. */
  #rejoin(): TagalongError | typeof again {
    if (this.past.line.latest > this.#serial && !this.#unordered) {
      const detail = `a deploy has turned "${this.method}" into a write, and a later write has been started meanwhile`;
      return new TagalongError("out_of_turn", detail);
    }
    const refusal = this.#join(true);
    if (refusal) this.fail(refusal);
    return again;
  }

  step(): void {
    if (this.finished || this.failIfShutOut()) return;
    const { routes } = this.context;
    const now = performance.now();
    const end = this.deadline + (this.#open.size > 0 ? graceMs : 0);
    if (!(now < end)) {
      const mute = [...this.#open.keys()];
      this.fail(this.#whyLate());
      for (const link of mute) this.blame(link);
      return;
    }
    const admitted = this.#place?.givenUp || this.past.admit(this);
    // An ID with a wrong date can't be replaced once an attempt may have run.
    if (this.context.clock.doubted && this.#open.size === 0) {
      for (const link of routes.links) link.connection?.sound();
      this.stepAt(Math.min(end, now + clockPollMs));
      return;
    }
    if (now >= this.retryAt && now < this.deadline && admitted && !this.#place?.awaitsTurn()) {
      const next = this.pick(this.#open);
      if (next?.connection && this.#isWorthTrying(next, now)) void this.#attempt(next, next.connection);
      // An entry and its standby may fail together, and neither report the other. Suspecting them brings in a spare.
      else if (!next && this.#open.size > 1 && this.#needsHedge(now)) routes.suspect(...this.#open.keys());
    }
    this.stepAt(Math.min(end, now < this.retryAt ? this.retryAt : now + routes.patienceMs));
  }

  #whyLate(): TagalongError {
    const cause = this.lastError ?? this.#place?.obstacle ?? this.context.routes.failure;
    if (!cause) return new TagalongError("timeout", "no answer came in time");
    // A refused token says nothing of the attempts that had another.
    if (cause.code !== "unauthenticated" || this.#doubtful === 0) return cause;
    return new TagalongError("timeout", `no answer came in time, and one attempt was told: ${cause.detail}`);
  }

  /** Another entry is tried if all that have the call are out or unusually silent, or it is overdue. */
  #isWorthTrying(next: Link, now: number): boolean {
    const { routes } = this.context;
    const best = Math.min(...[...this.#open.keys()].map((link) => routes.condition(link)));
    const out = best > Condition.cutOff || (best === Condition.cutOff && !this.past.causal);
    const its = routes.condition(next);
    if (out && its < best) return true;
    // Across a partition, each side says that the other is silent.
    const asGood = its === Condition.fit || (its === Condition.silent && best >= Condition.silent);
    return (
      (asGood || this.#waitedMs(now) >= overdueAfterMs) &&
      this.#open.size < maxOpen &&
      this.#needsHedge(now) &&
      this.#payForHedge(now)
    );
  }

  /**
   * A call that has used half its time passes the budget, or it could fail for want of a hedge.
   * So does a write that a later one has overtaken, and must wait for.
   */
  #payForHedge(now: number): boolean {
    const { budget } = this.context;
    if (!this.#hedged && (budget.affords || now > this.#halfway || this.#place?.overtaken)) {
      this.#hedged = true;
      budget.spend();
    }
    return this.#hedged;
  }

  protected override outlastsRefusal(): boolean {
    const { budget } = this.context;
    if (this.#place?.givenUp || this.underWay) return true;
    if (!budget.affords || this.retryAt >= this.deadline) return false;
    budget.spend();
    return true;
  }

  /** Since the last attempt. A large argument is first given the time that a modest link takes, since a hedge would only share that link. */
  #waitedMs(now: number): number {
    return now - Math.max(...this.#open.values()) - carryMs(this.argument) / 4;
  }

  #needsHedge(now: number): boolean {
    const waitedMs = this.#waitedMs(now);
    const silentMs = now - Math.max(...[...this.#open.keys()].map((link) => link.connection?.heardAt ?? 0));
    // While a long record arrives, the answer may be in it, and a hedge would only share its link.
    const receiving = [...this.#open.keys()].some((link) => link.connection?.receiving);
    if (receiving && silentMs < overdueAfterMs && now <= this.#halfway) return false;
    return waitedMs >= overdueAfterMs || Math.min(waitedMs, silentMs) >= this.context.routes.patienceMs;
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
    if (answer === again) {
      this.step();
      return;
    }
    if (answer instanceof TagalongError) {
      if (this.#place && this.context.tokens.curable(answer)) this.past.line.lastError = answer;
      this.setback(link, answer);
      return;
    }
    // One that was given up is answered as a read is, unless it has run.
    if (answer.saved || !this.#place?.givenUp) this.context.writes.set(this.#kind, !!answer.saved);
    this.finish();
    // This attempt has met code that reads, and another may have met code that writes.
    if (!answer.saved && !this.#place?.givenUp && this.#doubtful > 1 && this.#sentAsWrite) this.#giveUp();
    else this.#place?.leave();
    this.resolve(replyOf(answer, this.#id, link.label, this.#attempts));
    const { routes } = this.context;
    const now = performance.now();
    routes.trust(link, answer);
    if (answer.saved !== "local") routes.noteRoundTrip(now - askedAt);
    for (const [loser, at] of this.#open) {
      if (at < askedAt && ((loser.connection?.heardAt ?? 0) < at || now - at >= overdueAfterMs)) routes.suspect(loser);
    }
  }

  async #send(link: Link, connection: Connection): Promise<Answer | typeof again> {
    // A watch has taken the loss out of the session, so no entry would tell this call.
    // A given-up write ends after any loss, since it would run without what it had seen.
    const heeded = this.#place?.givenUp ? Math.min(this.#losses, this.past.lossesFailed) : this.past.lossesFailed;
    if (heeded < this.past.losses && !this.#place?.callOff) {
      return this.#failForLoss(new TagalongError("session_lost", "a write that this session made or saw is gone"));
    }
    const [sending, mendings] = [this.#place?.send(), this.past.mendings];
    const request = {
      ...this.past.name,
      method: this.method,
      argument: this.argument,
      id: this.id,
      // A copy may answer a read only if no write can have its ID.
      freshId: this.fresh && (this.#asRead || (this.#doubtful === 0 && !this.#place?.givenUp)),
      order: this.#asRead ? ("read" as const) : sending?.order,
      // A call-off changes nothing, so no past need hold it up.
      session:
        this.#place?.callOff && !this.past.ownerRunsWrites
          ? ""
          : this.past.handover.sessionFor(this.id, this.past.sessionAt(link)),
      timeoutMs: Math.ceil(Math.min(Math.max(this.deadline - performance.now(), 1), longestAttemptMs)),
    };
    if (typeof request.order === "object") {
      this.#sentInLine = true;
      this.#sentAsWrite ||= !request.order.unsure;
    }
    this.#attempts++;
    this.#doubtful++;
    const answer = await connection.call(request);
    if (!this.finished && !(answer instanceof TagalongError) && answer.saved === "local") await this.#place?.head();
    if (this.finished) return answer;
    this.past.absorb(request, answer, link, connection, this.#place ?? { serial: this.#serial });
    sending?.noteAnswer(answer);
    if (!(answer instanceof TagalongError)) {
      if (answer.saved) this.past.handover.noteSaved(this.id, answer.session);
      return answer;
    }
    if (this.#changedNothing(answer)) this.#doubtful--;
    if (answer.code === "out_of_turn") {
      this.context.writes.set(this.#kind, true);
      if (this.#asRead) return this.#rejoin();
      sending?.park();
      return again;
    }
    if (isSessionLost(answer)) {
      if (this.past.handover.mend(this.id, answer.session) || this.mayRepair(request.session, mendings)) return again;
      if (!this.#place?.givenUp && this.past.forgives(request.session, answer)) return again;
      if (!this.#place?.givenUp) this.past.rewind(request.session, answer);
      return this.#failForLoss(answer);
    }
    return (await this.#dropMisdatedId(answer, connection)) ? again : answer;
  }

  #failForLoss(error: TagalongError): TagalongError {
    // The call behind one that was given up will be told.
    if (!this.#place?.givenUp) this.past.noteFailed();
    this.fail(error);
    return error;
  }

  /** An expired ID may have been used, unless it is so new that the group would remember. */
  #changedNothing({ code, applied }: TagalongError): boolean {
    if (code !== "request_expired") return applied === "no";
    return this.fresh && performance.now() - this.#began < rememberedMs;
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
    if (this.lastError?.code !== "overloaded") this.context.budget.earn();
  }

  fail(error: TagalongError): void {
    if (this.finished) return;
    const place = this.#place;
    this.finish();
    if (place && !place.givenUp) this.#noteFailure(error);
    if (place?.givenUp && !this.context.closing && (isBarred(error) || error.code === "session_lost")) {
      place.callOff = true;
      if (isBarred(error)) this.#lender?.fail(error);
      this.#giveUp();
    } else if (place && this.#couldLandLater(error)) {
      // If only another client's run is in doubt, the caller expects no further one.
      place.callOff ||= this.#doubtful === 0 && !place.givenUp;
      this.#giveUp();
    } else place?.leave();
    const id = this.fresh && this.#attempts === 0 ? undefined : this.#id;
    const doubtful = this.#doubtful > 0 || (!this.fresh && error.code !== "conflict");
    this.reject(new TagalongError(error.code, error.detail, doubtful ? "unknown" : "no", id, error.retryAfterMs));
  }

  /** For a write that won't be sent, or won't be again. */
  #noteFailure({ code }: TagalongError): void {
    const { line, ownerRunsWrites } = this.past;
    const stopped = code === "conflict" || (code === "function_error" && ownerRunsWrites);
    if (this.fresh || this.#unordered || this.context.writes.get(this.#kind) === false || stopped) return;
    line.stops.add(this.#id, line.sendings);
  }

  #couldLandLater(error: TagalongError): boolean {
    const { closing, tokens, writes } = this.context;
    if (closing) return false;
    if (this.#place?.givenUp) return tokens.curable(error);
    const unsettled =
      (this.#doubtful > 0 && this.#sentInLine) || (this.#mayRepeatLocalWrite && error.code !== "conflict");
    const tooOld = error.code === "request_expired" && this.past.ownerRunsWrites;
    return unsettled && !tooOld && (this.#sentAsWrite || writes.get(this.#kind) !== false);
  }

  #giveUp(): void {
    const place = this.#place;
    if (!place) return;
    place.callOff ||= this.past.ownerRunsWrites || this.context.writes.get(this.#kind) === false;
    place.giveUp(() => this.#settle(place));
  }

  /**
   * Sends the call again as given up, so that the group either shows that it has run or sees that it never will.
   * In a causal group that is the same write, since a site may have shown it to others. Otherwise, or if the write is
   * now barred, it is a call-off: that has no argument, and never runs.
   */
  #settle(place: Place): void {
    const [unheard, lender] = [() => {}, place.callOff ? place.lender : undefined];
    const [method, argument] = lender ? [lender.method, new Uint8Array()] : [this.method, this.argument];
    const options = { id: this.#id, timeoutMs: defaultTimeoutMs + carryMs(argument) };
    const stub = new Call(this.context, this.past, method, argument, options, unheard, unheard);
    [stub.#place, stub.#serial, stub.#lender, stub.fresh] = [place, this.#serial, lender, this.fresh];
    [place.holder, stub.#losses] = [stub, this.#losses];
    stub.start();
  }
}

/** Whether a call's method is gone, or is no longer the caller's to call. */
function isBarred({ code }: TagalongError): boolean {
  return code === "forbidden" || code === "not_found";
}
