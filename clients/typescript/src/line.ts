import type { TagalongError } from "./error.js";
import type { Answer, Earlier, Order } from "./records.js";
import { Stops } from "./stops.js";

/** How many earlier calls one attempt may name. */
const maxAfter = 32;
/** How many given-up calls a line may gather before a call that may be a read is sent only as one. */
const maxGivenUp = 64;
/** How many attempts follow a break at first. Each answer allows two more, so a line that keeps breaking wastes few. */
const firstWindow = 8;

/** The call that holds a place. */
export interface Holder {
  readonly id: string;
  /** Its ID was made for it alone. */
  readonly fresh: boolean;
  /** An attempt of it awaits an answer. */
  readonly underWay: boolean;
  readonly method: string;
  /** Its method is known to write. */
  readonly writes: boolean;
  fail(error: TagalongError): void;
  step(): void;
}

/**
 * A group's unanswered writes, in the order that they were started.
 *
 * Each is sent at once and names the one before, and the group refuses it unless that has run. It is then parked, and goes
 * again when that one has. A write that ends with its outcome unknown keeps its place, given up, until the group has settled it.
 */
export class Line {
  last: Place | undefined;
  /** The calls not given up. */
  wanted = 0;
  /** The others, each with the way to send it again unless that is under way. */
  readonly givenUp = new Map<Place, (() => void) | undefined>();
  readonly stops = new Stops();
  /** Counts attempts. */
  sendings = 0;
  /** Attempts up to this one may be behind one that was refused as out of turn. */
  brokenAt = 0;
  /** The last attempt that a parked call may make. */
  allowed = Infinity;
  /** Those that wait although the call before them is under way. */
  readonly held = new Set<Place>();
  /** The serial of the last call to join. */
  latest = 0;
  /** Of any call in the line that goes on despite it. */
  lastError: TagalongError | undefined;

  /** A call that may be a read doesn't wait at first: writes may be out of service while it is not. */
  join(holder: Holder, serial: number, mayRead: boolean): Place {
    this.latest = serial;
    this.last = new Place(this, holder, !mayRead);
    this.wanted++;
    this.settle();
    return this.last;
  }

  /** Sends the given-up calls again, marked so, if any call waits behind them. */
  settle(): void {
    for (const place of this.wanted > 0 ? [...this.givenUp.keys()] : []) {
      const resend = this.givenUp.get(place);
      if (!resend || (place.borrows && !place.lender)) continue;
      this.givenUp.set(place, undefined);
      resend();
    }
  }
}

/** One call's place in a line. */
export class Place {
  /** It is given up, and asks only to be fenced off. */
  callOff = false;
  /** It is called off with no argument, under a later write's method. */
  borrows = false;
  /** An attempt has said that the client knows it for a write. */
  sentAsWrite = false;
  readonly #nonce: number;
  #before: Place | undefined;
  #behind: Place | undefined;
  #parked: boolean;
  /** Of its last attempt. */
  #sending = 0;

  constructor(
    private readonly line: Line,
    public holder: Holder,
    parked: boolean,
  ) {
    this.#nonce = holder.fresh ? 1 : 1 + Math.floor(Math.random() * 2 ** 48);
    [this.#before, this.#parked] = [line.last, parked];
    if (line.last) line.last.#behind = this;
  }

  get givenUp(): boolean {
    return this.line.givenUp.has(this);
  }

  /** Whether a later write has been refused for want of this one. */
  get overtaken(): boolean {
    return this.#behind !== undefined && this.#sending <= this.line.brokenAt;
  }

  /** A write that waits for this call. A call-off goes under its method, since a deploy may have taken its own away. */
  get lender(): Holder | undefined {
    let later = this.#behind;
    while (later && (later.givenUp || !later.holder.writes)) later = later.#behind;
    return later?.holder;
  }

  /** Why it has had to wait, if it does. */
  get obstacle(): TagalongError | undefined {
    return this.#parked ? this.line.lastError : undefined;
  }

  /** Only a known write may wait, or have given-up calls settled. Sent as a read, this one is answered or found to be a write. */
  get #goesAsRead(): boolean {
    if (this.holder.writes || this.givenUp) return false;
    return this.line.givenUp.size >= maxGivenUp || this.#named().length > maxAfter;
  }

  /** Whether an attempt must wait, because it would only be refused. The holder is stepped when that may have changed. */
  awaitsTurn(): boolean {
    const [line, before] = [this.line, this.#before];
    const waiting = before !== undefined && this.#parked;
    if (waiting && (before.#parked || !before.holder.underWay || before.#sending <= line.brokenAt)) return true;
    // If calls went on behind given-up ones, an outage would pile those up.
    const early = waiting && ((line.givenUp.size > 0 && !this.givenUp) || line.sendings >= line.allowed);
    this.#parked = early || (this.#named().length > maxAfter && !this.#goesAsRead);
    if (this.#parked) line.held.add(this);
    return this.#parked;
  }

  /** Gives what an attempt says of its place, and ways to tell that it was answered, or was a write and has not run. */
  send(inCut: boolean): { order: Order | "read"; noteAnswer(answer: Answer): void; park(): void } {
    const { line, givenUp, callOff } = this;
    const sending = ++line.sendings;
    this.#sending = sending;
    this.#behind?.release();
    const after = this.#named().map((place): Earlier => ({ id: place.holder.id, nonce: place.#nonce }));
    const firm = givenUp || !!(this.#before ?? this.#behind);
    this.sentAsWrite ||= this.holder.writes;
    const order = {
      nonce: this.#nonce,
      firm,
      unsure: !this.holder.writes,
      neverSure: givenUp && !this.sentAsWrite && !this.borrows && this.holder.fresh,
      givenUp,
      callOff,
      after,
      stops: line.stops.ids(inCut),
    };
    return {
      order: this.#goesAsRead ? "read" : order,
      noteAnswer: (answer) => line.stops.noteAnswer(sending, order.stops, answer),
      park: () => {
        if (sending > line.brokenAt) [line.brokenAt, line.allowed] = [line.sendings, line.sendings + firstWindow];
        this.#parked = true;
        line.settle();
      },
    };
  }

  /** Keeps the place of a call that could yet land behind a later one. */
  giveUp(resend: () => void): void {
    if (!this.givenUp) this.line.wanted--;
    [this.#parked, this.#sending] = [false, 0];
    this.line.givenUp.set(this, resend);
    this.line.settle();
  }

  leave(): void {
    const [line, before] = [this.line, this.#before];
    if (!line.givenUp.delete(this)) line.wanted--;
    if (before) before.#behind = this.#behind;
    if (this.#behind) this.#behind.#before = before;
    else line.last = before;
    if (!line.last) [line.lastError, line.allowed] = [undefined, Infinity];
    line.allowed += 2;
    for (const next of [this.#behind, ...line.held]) next?.release();
    line.held.clear();
  }

  private release(): void {
    if (this.#parked) queueMicrotask(() => this.holder.step());
  }

  /** A call with its caller's ID may be a repeat, whose record says nothing of the calls before it, so those are named too. */
  #named(): Place[] {
    const named = [];
    for (let place = this.#before; place && named.length <= maxAfter; place = place.#before) {
      named.push(place);
      if (place.holder.fresh) break;
    }
    return named;
  }
}
