import type { Connection } from "./connection.js";
import { isSessionLost, TagalongError } from "./error.js";
import type { Link } from "./link.js";
import { type Context, Operation } from "./operation.js";
import type { Past } from "./past.js";
import type { Result } from "./records.js";
import { type Reply, replyOf } from "./reply.js";
import { Condition } from "./routes.js";

export interface WatchOptions {
  /** Ends the watch, without an error. */
  readonly signal?: AbortSignal;
  /**
   * Gives each new item of a list once and in order. This field of each result goes into the next argument.
   * After the first, a result is given only if its cursor has moved. A slow reader misses none.
   */
  readonly cursor?: string;
}

interface Subscription {
  readonly connection: Connection;
  readonly link: Link;
  /** Until it has given a result. */
  dueAt: number;
  /** The session has grown elsewhere while it awaited its first result. */
  outrun?: boolean;
  stop?: () => void;
}

/** An entry that runs gives a first result, or an error, within this time. */
const firstResultWithinMs = 5250;
/** The least by which a group's epoch rises when the group goes back, as in a restore. A change of owner adds one. */
const epochLeap = 1000n;

/** A subscription to a read method, which moves to wherever a new one would go. */
export class Watch<T> extends Operation {
  #at: Subscription | undefined;
  #attempts = 0;
  #last: Result | undefined;
  #unread: Reply<T> | undefined;
  #error: TagalongError | undefined;
  /** Of its group's losses, those that it has told or that were told before it began. */
  #losses: number;
  /** The highest of its results, or zero. */
  #epoch = 0n;
  /** The reader has yet to be given a mark. */
  #owesMark = false;
  readonly #resumed: boolean;
  /** The session has outrun its last result. */
  #chasing = false;
  /** It has been in the queue since its last result. */
  #hadQueued = false;
  /** Had no room for it, so it doesn't go back by itself. */
  #fullAt: Link | undefined;
  #wake = () => {};

  constructor(
    context: Context,
    past: Past,
    private readonly method: string,
    private readonly argument: Uint8Array,
    options: WatchOptions,
    /** Has had a result, and this watch takes its place. */
    before?: Watch<T>,
  ) {
    super(context, past, options.signal);
    this.#resumed = !!before;
    this.#losses = before ? before.#losses : past.lossesTold;
    if (before) [this.#epoch, this.#owesMark] = [before.#epoch, before.#owesMark];
  }

  override start(): void {
    this.past.watches.add(this);
    super.start();
  }

  /** Gives the newest result that the reader hasn't had, or none once the watch is cancelled. */
  async next(): Promise<Reply<T> | undefined> {
    while (!this.#error && !this.#unread) {
      await new Promise<void>((resolve) => {
        this.#wake = resolve;
      });
    }
    if (this.#error?.code === "cancelled") return;
    if (this.#error) throw this.#error;
    const reply = this.#unread;
    [this.#unread, this.#owesMark] = [undefined, false];
    return reply;
  }

  stop(): void {
    this.cancel("its reader has left");
  }

  /** A slow reader skips to the newest. */
  async *replies(): AsyncGenerator<Reply<T>, void> {
    this.start();
    try {
      for (let reply = await this.next(); reply; reply = await this.next()) yield reply;
    } finally {
      this.stop();
    }
  }

  step(): void {
    if (this.finished || this.failIfShutOut() || this.context.watchQueue.holds(this)) return;
    if (performance.now() < this.retryAt) {
      this.stepAt(this.retryAt);
      return;
    }
    this.#leaveIfMute();
    const best = this.pick();
    if (best?.connection && best.connection !== this.#at?.connection) this.#subscribe(best, best.connection);
  }

  /** Subscribes again, with the present session, once it has had a result. */
  renewUnlessAt(link: Link | undefined): void {
    if (!this.#at?.stop || this.#at.link === link) return;
    if (this.#at.dueAt === Infinity) this.#renew();
    else this.#at.outrun = true;
  }

  #renew(): void {
    this.#at?.stop?.();
    [this.#at, this.failedAt] = [undefined, this.#fullAt];
    queueMicrotask(() => this.step());
  }

  /** Moves on from an entry that is said to be out, and has shown nothing to the contrary. */
  #leaveIfMute(): void {
    const at = this.#at;
    if (!at || performance.now() < at.dueAt || this.context.routes.condition(at.link) <= Condition.connecting) return;
    this.#at = undefined;
    at.stop?.();
    this.blame(at.link);
  }

  #subscribe(link: Link, connection: Connection): void {
    this.#at?.stop?.();
    const at: Subscription = { connection, link, dueAt: performance.now() + firstResultWithinMs };
    this.#at = at;
    const stumble = (error: TagalongError) => {
      if (this.#at !== at) return;
      this.#at = undefined;
      if (error.code === "overloaded") {
        this.context.watchQueue.join(this);
        this.#hadQueued = true;
        if (error.retryAfterMs === 0) this.#fullAt = link;
      }
      this.setback(link, error);
    };
    const { method, argument, past } = this;
    const request = {
      ...past.name,
      method,
      argument,
      id: "",
      session: past.session,
      timeoutMs: 0,
      sentMs: this.sentAt(link),
      resumed: this.#resumed || !!this.#last,
    };
    const [sent, losses] = [past.depart(link, connection), past.losses];
    this.#attempts++;
    at.stop = connection.watch(request, (got) => {
      const answer = past.screen(sent, got);
      if (answer !== got) at.stop?.();
      past.judge(link, answer);
      past.absorb(sent, answer, "watch");
      if (isSessionLost(answer) && this.#at === at) {
        if (!past.isMendedSince(sent)) past.rewind(sent.session, answer);
        this.#at = undefined;
        this.step();
      } else if (answer instanceof TagalongError) {
        stumble(answer);
        past.leavesIfBehind(answer);
      } else {
        sent.session = answer.session; // which the next result's token covers
        at.dueAt = Infinity;
        this.context.routes.trust(link, answer);
        this.#take(answer, at, losses);
      }
    });
  }

  /**
   * Drops a result that the session has outrun, and asks again. If that is outrun too, the session may be growing
   * faster than any answer can come. So it is given, as a read that overlaps the growth would be.
   */
  #take(result: Result, { link, outrun = false }: Subscription, losses: number): void {
    if (this.#fullAt === link) this.#fullAt = undefined;
    if (this.#hadQueued) this.context.watchQueue.release(2);
    this.#hadQueued = false;
    if (!outrun || this.#chasing) this.#push(result, link, losses);
    this.#chasing = outrun;
    if (outrun) this.#renew();
  }

  #push(result: Result, link: Link, losses: number): void {
    // A causal group judges the session.
    const wentBack = result.consistency !== "causal" && this.#epoch > 0 && result.epoch >= this.#epoch + epochLeap;
    const [last, rewound] = [this.#last?.bytes, losses > this.#losses || wentBack];
    if (result.epoch > this.#epoch) this.#epoch = result.epoch;
    [this.failures, this.failedAt] = [0, this.#fullAt];
    [this.#last, this.#losses] = [result, losses];
    this.past.lossesTold = Math.max(this.past.lossesTold, losses);
    if (!rewound && last?.length === result.bytes.length && last.every((byte, i) => byte === result.bytes[i])) return;
    this.#owesMark ||= rewound;
    this.#unread = Object.assign(replyOf<T>(result, "", link.label, this.#attempts), { sessionLost: this.#owesMark });
    this.#wake();
  }

  protected fail({ code, detail }: TagalongError): void {
    this.finish();
    this.past.watches.delete(this);
    this.context.watchQueue.leave(this);
    this.#at?.stop?.();
    [this.#at, this.#error] = [undefined, new TagalongError(code, detail)];
    this.#wake();
  }
}
