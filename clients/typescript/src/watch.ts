import type { Connection } from "./connection.js";
import { TagalongError } from "./error.js";
import type { Link } from "./link.js";
import { type Context, Operation } from "./operation.js";
import type { Past } from "./past.js";
import type { Result } from "./records.js";
import { type Reply, replyOf } from "./reply.js";

export interface WatchOptions {
  /** Ends the watch, without an error. */
  readonly signal?: AbortSignal;
}

interface Subscription {
  readonly connection: Connection;
  stop?: () => void;
}

/** A subscription to a read method, which moves to wherever a new one would go. */
export class Watch<T> extends Operation {
  #at: Subscription | undefined;
  #attempts = 0;
  #last: Result | undefined;
  #unread: Reply<T> | undefined;
  #error: TagalongError | undefined;
  #wake = () => {};

  constructor(
    context: Context,
    past: Past,
    private readonly method: string,
    private readonly argument: Uint8Array,
    options: WatchOptions,
  ) {
    super(context, past, options.signal);
  }

  /** A slow reader skips to the newest. */
  async *replies(): AsyncGenerator<Reply<T>, void> {
    this.start();
    try {
      while (!this.#error) {
        const reply = this.#unread;
        this.#unread = undefined;
        if (reply) yield reply;
        else
          await new Promise<void>((resolve) => {
            this.#wake = resolve;
          });
      }
      if (this.#error.code !== "cancelled") throw this.#error;
    } finally {
      this.cancel("its reader has left");
    }
  }

  step(): void {
    if (this.finished || this.failIfShutOut()) return;
    if (performance.now() < this.retryAt) {
      this.stepAt(this.retryAt);
      return;
    }
    const best = this.context.routes.pick({ tiedTo: this.past.tiedTo, failedAt: this.failedAt });
    if (best?.connection && best.connection !== this.#at?.connection) void this.#subscribe(best, best.connection);
  }

  async #subscribe(link: Link, connection: Connection): Promise<void> {
    this.#at?.stop?.();
    const at: Subscription = { connection };
    this.#at = at;
    const stumble = (error: TagalongError) => {
      if (this.#at !== at) return;
      this.#at = undefined;
      this.setback(link, error);
    };
    const obstacle = await this.bringUnsaved(link, connection);
    if (obstacle) stumble(obstacle);
    if (this.#at !== at) return;
    const { method, argument, past } = this;
    const request = { ...past.name, method, argument, id: "", session: past.session, timeoutMs: 0 };
    this.#attempts++;
    at.stop = connection.watch(request, (answer) => {
      past.absorb(request, answer, link, connection);
      if (answer instanceof TagalongError) {
        stumble(answer);
      } else {
        request.session = answer.session; // which the next result's token covers
        this.#push(answer, link);
      }
    });
  }

  #push(result: Result, link: Link): void {
    [this.failures, this.failedAt] = [0, undefined];
    const last = this.#last;
    // After a change of entry, a bounded group's copy may be behind the last one.
    if (last && result.consistency !== "causal" && result.version < last.version) return;
    this.#last = result;
    if (last?.bytes.length === result.bytes.length && last.bytes.every((byte, i) => byte === result.bytes[i])) return;
    this.#unread = replyOf(result, "", link.label, this.#attempts);
    this.#wake();
  }

  protected fail({ code, detail }: TagalongError): void {
    this.finish();
    this.#at?.stop?.();
    [this.#at, this.#error] = [undefined, new TagalongError(code, detail)];
    this.#wake();
  }
}
