import { type Connection, carryMs } from "./connection.js";
import { isSessionLost, Refusal, TagalongError } from "./error.js";
import { outOfReach, timeOfId } from "./ids.js";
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
/** A new connection can't answer in time, so the last entry that is not out gets this long before one is opened. */
const lastEntryGetsMs = 300;
const maxOpen = 3;
/** A call that has waited this long is hedged whatever else its entries answer, and whatever is said of the others. */
const overdueAfterMs = 1000;
/** How often a call looks whether an entry has told the time. */
const clockPollMs = 5;
/** How long a write waits for its entry to tell the time, when its key's stamp is far ahead. */
const awaitTimeMs = 100;
const clockJumpMs = 10_000;
/** A group remembers a request ID for at least this long. */
const rememberedMs = 60_000;

/** Runs no code, and is answered once its session's local writes are saved. */
export const flushMethod = "$flush";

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
  /** It asks the owner for a stamp above its keys'. */
  #raise = false;
  /** It has no place, and so must not run as a write. */
  #asRead = false;
  /** An attempt has gone with its place, and so could write. */
  #sentInLine = false;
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
    this.#unordered = options.unordered || method === flushMethod;
    this.#kind = JSON.stringify([past.name.function, method]);
    const timeoutMs = options.timeoutMs ?? defaultTimeoutMs;
    this.deadline = this.#began + timeoutMs;
    this.#halfway = this.#began + timeoutMs / 2;
  }

  /** Made only when an attempt needs it, by when an entry has told the time. */
  get id(): string {
    const { clock } = this.context;
    if (!this.#id) [this.#id, this.#mintedAtOffset] = [this.past.ids.next(clock.now()), clock.offsetMs];
    this.#passOwnId();
    return this.#id;
  }

  get underWay(): boolean {
    return this.#open.size > 0;
  }

  get writes(): boolean {
    return this.context.writes.get(this.#kind) === true;
  }

  /** Every entry refuses a flush during a cut, so that says nothing of the entry. */
  get flushes(): boolean {
    return this.method === flushMethod;
  }

  get mayBeSavedLocally(): boolean {
    return !this.finished && !this.#asRead && !this.#place?.givenUp && !this.flushes && !this.past.ownerRunsWrites;
  }

  /** A site may hold an earlier client's run under this call's ID, which no stop would reach. */
  get #mayRepeatLocalWrite(): boolean {
    const { causal, ownerRunsWrites, takenOverAt } = this.past;
    return !this.fresh && causal && !ownerRunsWrites && (timeOfId(this.#id) ?? Infinity) <= takenOverAt;
  }

  /** Stops might keep it from being answered as local. */
  get #mayBeAtCutOffSite(): boolean {
    return this.past.unsaved || (this.past.hasSites && this.lastError?.code === "no_quorum");
  }

  /** Not at the call's start, since earlier calls may have yet to make their IDs. */
  #passOwnId(): void {
    if (!this.fresh) this.past.ids.passId(this.#id, this.context.clock.now());
  }

  override start(): void {
    const { pausedUntil } = this.past;
    const writes = this.context.writes.get(this.#kind);
    // Even a refusal is work for the node. But a repeat needs its place in the line.
    if (!this.#place && this.#began < pausedUntil && !this.#mayRepeatLocalWrite) {
      const detail = "the call was not sent, since the group's node has more calls than it can run";
      this.lastError = new TagalongError("overloaded", detail, "no", undefined, Math.ceil(pausedUntil - this.#began));
      this.deadline = this.retryAt = this.#began + heldBackMs;
      this.#noteFailure(this.lastError);
    } else if (!this.#place) this.#join(writes);
    super.start();
  }

  #join(writes: boolean | undefined): void {
    this.#asRead = writes === false;
    if (!this.#asRead && !this.#unordered) this.#place = this.past.line.join(this, this.#serial, !writes);
  }

  /** Takes in that a deploy has turned the call into a write. */
  #rejoin(): TagalongError | typeof again {
    if (this.past.line.latest > this.#serial && !this.#unordered) {
      const detail = `a deploy has turned "${this.method}" into a write, and a later write has been started meanwhile`;
      return new TagalongError("out_of_turn", detail);
    }
    this.#join(true);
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
      else if (this.#open.size === 1 && this.#waitedMs(now) >= lastEntryGetsMs && this.#needsHedge(now))
        for (const link of this.#open.keys()) routes.suspectIfLast(link);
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

  protected override blame(link: Link): void {
    if (!this.flushes) super.blame(link);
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
    const answer = await this.#send(link, connection);
    link.attempts--;
    this.#open.delete(link);
    if (this.finished) return;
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
    if (!answer.saved && !this.#place?.givenUp && this.#doubtful > 1 && this.#place?.sentAsWrite) this.#giveUp();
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
    // A loss has been taken out of the session, so no entry would tell this call.
    // A write that may have run ends after any loss, since it would run again without what it had seen.
    const mayHaveRun = this.#place !== undefined && (this.#place.givenUp || this.#doubtful > 0);
    const heeded = mayHaveRun ? Math.min(this.#losses, this.past.lossesFailed) : this.past.lossesFailed;
    if (heeded < this.past.losses && !this.#place?.callOff) {
      return this.#failForLoss(new TagalongError("session_lost", "a write that this session made or saw is gone"));
    }
    // A call-off changes nothing, so no past need hold it up.
    const session = this.#place?.callOff && !this.past.ownerRunsWrites ? "" : this.past.session;
    const sending = this.#place?.send(this.#mayBeAtCutOffSite);
    const sent = this.past.depart(link, connection, session);
    // A write in doubt would stop all others until the cut heals, so the attempt gets time to be refused.
    const leastMs = this.past.unsaved ? graceMs / 2 : 1;
    const request = {
      ...this.past.name,
      method: this.method,
      argument: this.argument,
      id: this.id,
      // A copy may answer a read only if no write can have its ID.
      freshId: this.fresh && (this.#asRead || (this.#doubtful === 0 && !this.#place?.givenUp)),
      order: this.#asRead ? ("read" as const) : sending?.order,
      session,
      raise: this.#raise,
      sentMs: this.sentAt(link),
      timeoutMs: Math.ceil(Math.min(Math.max(this.deadline - performance.now(), leastMs), longestAttemptMs)),
    };
    if (typeof request.order === "object") this.#sentInLine = true;
    this.#attempts++;
    this.#doubtful++;
    const got = await connection.call(request);
    if (this.finished) return got;
    const screened = this.past.screen(sent, got);
    // A call-off has no session, so it could be stranded for good. Its answer settles it all the same.
    const answer = this.#place?.callOff ? got : screened;
    if (!this.flushes) this.past.judge(link, answer);
    this.past.absorb(sent, screened, "call");
    sending?.noteAnswer(answer);
    if (!(answer instanceof TagalongError)) return answer;
    if (this.#changedNothing(answer)) this.#doubtful--;
    if (answer.code === "out_of_turn") {
      this.context.writes.set(this.#kind, true);
      if (this.#asRead) return this.#rejoin();
      sending?.park();
      return again;
    }
    if (isSessionLost(answer)) {
      if (this.past.isMendedSince(sent)) return again;
      if (!this.#place?.givenUp && this.past.forgives(request.session, answer)) return again;
      if (!this.#place?.givenUp) this.past.rewind(request.session, answer);
      return this.#failForLoss(answer);
    }
    if (answer instanceof Refusal && answer.code === "stale_id" && this.#outbids(answer, connection)) {
      this.context.writes.set(this.#kind, true);
      sending?.park();
      return again;
    }
    if (this.#open.size === 1 && !this.flushes && this.past.leavesIfBehind(answer)) return again;
    return (await this.#dropMisdatedId(answer, connection)) ? again : answer;
  }

  /**
   * Takes in that a key has a higher stamp than the call's ID, and reports whether the call can go on under a new one. A player gets
   * above the stamp by its ID. Any other caller asks the owner to raise the write, so that players can't drag its IDs ahead.
   */
  #outbids(refusal: Refusal, connection: Connection): boolean {
    const player = this.context.tokens.arePlayers;
    if (player) this.past.ids.passStamp(refusal.stampMs);
    if (!this.fresh || this.#doubtful > 0 || this.#place?.givenUp) return false;
    [this.#id, this.#raise, this.lastError] = ["", !player, refusal];
    if (player && outOfReach(refusal.stampMs + 1, this.context.clock.now())) {
      void connection.ping();
      this.retryAt = performance.now() + awaitTimeMs;
    }
    return true;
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

  /** The ID has a wrong date if the device's clock was changed, or a stamp was too far ahead. While it has had no effect, another can replace it. */
  async #dropMisdatedId(refusal: TagalongError, connection: Connection): Promise<boolean> {
    const offset = this.#mintedAtOffset;
    if (offset === undefined || (refusal.code !== "bad_request" && refusal.code !== "request_expired")) return false;
    await connection.ping();
    const { clock } = this.context;
    const ahead = outOfReach(timeOfId(this.#id) ?? 0, clock.now());
    if (ahead) this.past.ids.dropStamp();
    const misdated = ahead || Math.abs(clock.offsetMs - offset) > clockJumpMs;
    if (!misdated || this.finished || this.#doubtful > 0) return false;
    this.#id = "";
    return true;
  }

  protected override finish(): void {
    super.finish();
    this.#passOwnId();
    this.past.dismiss(this);
    if (this.lastError?.code !== "overloaded") this.context.budget.earn();
  }

  fail(error: TagalongError): void {
    if (this.finished) return;
    const place = this.#place;
    this.finish();
    const barred = place?.givenUp === true && isBarred(error);
    const mustNotRun = barred || (place?.givenUp === true && error.code === "session_lost");
    if (place && !this.context.closing && (mustNotRun || this.#couldLandLater(error))) {
      if (barred) this.#lender?.fail(error);
      place.borrows ||= barred;
      place.callOff ||= mustNotRun;
      this.#giveUp(error);
    } else if (place) {
      this.#noteFailure(error);
      place.leave();
    }
    const id = (this.fresh && this.#attempts === 0) || !this.#id ? undefined : this.#id;
    const doubtful = this.#doubtful > 0 || (!this.fresh && error.code !== "conflict");
    this.reject(new TagalongError(error.code, error.detail, doubtful ? "unknown" : "no", id, error.retryAfterMs));
  }

  /** For a write that won't be sent, or won't be again. */
  #noteFailure({ code }: TagalongError): void {
    const { line, ownerRunsWrites, takenOverAt } = this.past;
    const stopped = code === "conflict" || code === "stale_id" || (code === "function_error" && ownerRunsWrites);
    if (this.fresh || this.#unordered || this.context.writes.get(this.#kind) === false || stopped) return;
    line.stops.add(this.#id, line.sendings, (timeOfId(this.#id) ?? 0) > takenOverAt);
  }

  #couldLandLater(error: TagalongError): boolean {
    const { tokens, writes } = this.context;
    if (this.#place?.givenUp) return tokens.curable(error);
    const neverRan = error.code === "conflict" || error.code === "function_error";
    const repeats = this.#mayRepeatLocalWrite || (!this.fresh && error.code === "stale_id");
    const unsettled = (this.#doubtful > 0 && this.#sentInLine) || (repeats && !neverRan);
    const tooOld = error.code === "request_expired" && this.past.ownerRunsWrites;
    return unsettled && !tooOld && (this.#place?.sentAsWrite || writes.get(this.#kind) !== false);
  }

  #giveUp(error?: TagalongError): void {
    const place = this.#place;
    if (!place) return;
    place.borrows ||= this.past.ownerRunsWrites || (place.sentAsWrite && this.context.writes.get(this.#kind) === false);
    place.callOff ||= place.borrows;
    if (error && place.callOff) this.#noteFailure(error);
    place.giveUp(() => this.#settle(place));
  }

  /**
   * Sends the call again as given up, so that the group either shows that it has run or sees that it never will.
   *
   * In a causal group that is the same write, so that a cut-off site can settle it too: a stamped write is applied, and the owner
   * fences any other. Otherwise it is a call-off, which never runs. So is a write whose session has lost what it had seen.
   * Only that keeps its argument, by which a site can tell that it is stamped.
   */
  #settle(place: Place): void {
    const [unheard, lender] = [() => {}, place.borrows ? place.lender : undefined];
    const [method, argument] = lender ? [lender.method, new Uint8Array()] : [this.method, this.argument];
    const options = { id: this.#id, timeoutMs: defaultTimeoutMs + carryMs(argument) };
    const stub = new Call(this.context, this.past, method, argument, options, unheard, unheard);
    [stub.#place, stub.#serial, stub.#lender, stub.fresh] = [place, this.#serial, lender, this.fresh];
    [place.holder, stub.#losses, stub.#raise] = [stub, this.#losses, this.#raise];
    stub.start();
  }
}

/** Whether a call's method is gone, or is no longer the caller's to call. */
function isBarred({ code }: TagalongError): boolean {
  return code === "forbidden" || code === "not_found";
}
