import WebSocket from "isomorphic-ws";
import { type Allowance, longestPieceMs } from "./allowance.js";
import type { Clock } from "./clock.js";
import { TagalongError } from "./error.js";
import { Inbox } from "./inbox.js";
import {
  type Answer,
  fromUtf8,
  type Incoming,
  maxDeltaBytes,
  outgoing,
  patch,
  type Request,
  type Result,
  subprotocol,
  utf8,
} from "./records.js";
import type { Tokens } from "./tokens.js";

/** Hears that a connection has opened or ended, or has brought a notice about some node. */
export type Changed = (by?: "notice") => void;

const answerWithinMs = 5000;
const pingAfterMs = 15_000;
const maxRestMs = 10_000;
const pongWithinMs = 100;
const probeEveryMs = 5000;
// An entry's Ping may wait behind what it has sent. So a client that only receives speaks unasked, after so many bytes and so often.
const heartbeatAfterBytes = 8 << 10;
const heartbeatEveryMs = 1000;
// What one connection holds for an entry that doesn't answer.
const maxPending = 1 << 14;
const maxUnsentBytes = 16 << 20;

/** How long a poor radio link takes to carry so many bytes, unless they are few. */
export function carryMs({ length }: { length: number }): number {
  return Math.max(length - 4096, 0) / 16;
}

/** A call or a watch that awaits an answer. */
interface Pending {
  hear(answer: Answer): void;
  /** Of its argument, until that is known to have arrived. */
  bytes: number;
  /** A watch's last result, if a delta may follow it. */
  base?: Pick<Result, "bytes" | "session"> | undefined;
}

/** What all of a client's connections share. */
export interface Shared {
  readonly clock: Clock;
  readonly tokens: Tokens;
  readonly allowance: Allowance;
}

function dial(url: string): WebSocket {
  return new WebSocket(`${url.replace(/^http/, "ws")}/v1/socket`, subprotocol);
}

/** In Node a polite close would wait 30 s for an entry that is out, and keep the process alive. */
function hangUp(socket: WebSocket | undefined): void {
  if (socket?.terminate) socket.terminate();
  else socket?.close();
}

/** One WebSocket. It ends with the entry's process, so what the entry held when it opened, it holds still. */
export class Connection {
  /** The entry's name. Empty until it has accepted a token. */
  node = "";
  /** The nodes that the entry can't hear, and when it said so; itself, if it is cut off. */
  readonly silent = new Map<string, number>();
  /** When it last said that it was no longer cut off. */
  backAt = -1;
  /** The percent of its clients that a slow entry asks to use their next one. */
  diverted = { own: 0, guests: 0 };
  readonly dialledAt = performance.now();
  heardAt = performance.now();
  ended: TagalongError | undefined;
  /** It ended though its entry answers. */
  dead = false;

  readonly #socket: WebSocket;
  readonly #inbox = new Inbox();
  readonly #pending = new Map<number, Pending>();
  readonly #pongs = new Map<number, { askedOn: number; resolve: () => void }>();
  readonly #observed = new Set<string>();
  #lookout = false;
  #lastTag = 0;
  #lastHeard: Incoming["type"] | undefined;
  #calls = 0;
  #restMs = 0;
  #pingedAt = performance.now();
  /** Bytes since it last sent any. */
  #received = 0;
  #beatAt = 0;
  #authenticatedOn = 0;
  /** Of the sounding that nothing has followed. */
  #soundedAt: number | undefined;
  /** When its entry was last known to be out. */
  excusedAt = 0;
  #roundTripMs = 0;
  #probedAt = -Infinity;
  /** While the others answer, the address has not changed, and the entry is more likely slow. A crowd's handshakes would keep it so. */
  readonly #aloneMs = 3000 * (1 + Math.random());
  #probe: WebSocket | undefined;
  #overdue: ReturnType<typeof setTimeout> | undefined;

  constructor(
    readonly url: string,
    token: string,
    private readonly shared: Shared,
    private readonly changed: Changed,
  ) {
    this.#socket = dial(url);
    this.#socket.binaryType = "arraybuffer";
    this.#socket.onopen = () => this.authenticate(token);
    this.#socket.onmessage = (event) => this.#receive(event.data as ArrayBuffer);
    this.#socket.onerror = (event) => this.#lose(event.message ?? "the connection failed");
    this.#socket.onclose = () => this.#lose("the connection was closed");
    this.#expectAnswer();
  }

  authenticate(token: string): void {
    this.#authenticatedOn = Date.now();
    this.send(outgoing.auth(token));
  }

  send(record: Uint8Array): void {
    this.#received = 0;
    if (this.#socket.readyState === this.#socket.OPEN) this.#socket.send(record);
  }

  call(request: Request): Promise<Answer> {
    this.#calls++;
    return new Promise((resolve) => {
      const tag = this.#ask(outgoing.call, request, (answer) => {
        this.#calls--;
        this.#pending.delete(tag);
        resolve(answer);
      });
    });
  }

  /** Passes on every result, and at most one error. Gives a way to stop. */
  watch(request: Request, hear: (answer: Answer) => void): () => void {
    const tag = this.#ask(outgoing.watch, request, (answer) => {
      const pending = this.#pending.get(tag);
      if (pending && !(answer instanceof TagalongError)) {
        const { bytes, session } = answer;
        pending.base = bytes.length <= maxDeltaBytes ? { bytes: bytes.slice(), session } : undefined; // the program may change its own
      }
      hear(answer);
    });
    return () => {
      if (this.#pending.delete(tag)) this.send(outgoing.cancel(tag));
    };
  }

  observe(node: string): void {
    if (!node || node === this.node || this.#observed.has(node)) return;
    this.#observed.add(node);
    this.send(outgoing.observe(node));
  }

  /** Tells the entry whether it is only a lookout, if that has changed. */
  declare(lookout: boolean): void {
    if (lookout !== this.#lookout) this.send(outgoing.lookout(lookout));
    this.#lookout = lookout;
  }

  /** Ends once the entry has told the time, or the connection is lost. */
  ping(): Promise<void> {
    if (this.ended) return Promise.resolve();
    const answered = this.#sendPing();
    this.#expectAnswer();
    return answered;
  }

  #sendPing(): Promise<void> {
    const tag = ++this.#lastTag;
    this.send(outgoing.ping(tag));
    return new Promise((resolve) => this.#pongs.set(tag, { askedOn: Date.now(), resolve }));
  }

  keepAlive(): void {
    if (performance.now() - this.#pingedAt < pingAfterMs) return;
    this.#pingedAt = performance.now();
    void this.ping();
  }

  get owesAnswers(): boolean {
    return this.#pending.size > 0;
  }

  /** The silence that a crowded entry has asked it to bear, if it only watches. */
  get restMs(): number {
    return this.#calls > 0 ? 0 : this.#restMs;
  }

  /** A long record is on its way in. */
  get receiving(): boolean {
    return this.#inbox.partial;
  }

  /** Whether the answer to its sounding is late. */
  get late(): boolean {
    const lateMs = performance.now() - (this.#soundedAt ?? Infinity) - Math.max(pongWithinMs, 2 * this.#roundTripMs);
    return lateMs >= 0 && lateMs >= this.#busyMs;
  }

  /** For how long its arguments, or a long result, may keep it silent. */
  get #busyMs(): number {
    return this.receiving ? longestPieceMs : this.shared.allowance.excusesMs(this.#uploadMs, this.heardAt);
  }

  get #uploadMs(): number {
    return carryMs({ length: [...this.#pending.values()].reduce((sum, { bytes }) => sum + bytes, 0) });
  }

  /** Asks for a sign of life, unless it is waiting for one. */
  sound(): void {
    if (this.#soundedAt !== undefined) return;
    this.#soundedAt = performance.now();
    void this.#sendPing();
  }

  /** Ends the connection if it is still silent after the entry has answered on another. */
  probe(all: readonly Connection[]): void {
    const soundedAt = this.#soundedAt ?? 0;
    const owedAt = Math.max(soundedAt, this.excusedAt);
    const alone = all.some((other) => other.dialledAt < owedAt && !other.late);
    if (alone && performance.now() - owedAt < this.#aloneMs) return;
    if (performance.now() - this.#probedAt < probeEveryMs) return;
    hangUp(this.#probe);
    const probe = dial(this.url);
    [this.#probedAt, this.#probe] = [performance.now(), probe];
    probe.onerror = () => {
      this.#probedAt -= probeEveryMs - pongWithinMs; // the network may be back in a moment
    };
    probe.onopen = () => {
      hangUp(probe);
      // An entry that has just resumed answers both at once.
      setTimeout(() => {
        this.dead = this.#soundedAt === soundedAt;
        if (this.dead) this.#loseForSilence("it went silent");
      }, pongWithinMs / 2);
    };
  }

  end(cause: TagalongError): void {
    if (this.ended) return;
    this.ended = cause;
    clearTimeout(this.#overdue);
    hangUp(this.#socket);
    hangUp(this.#probe);
    this.changed();
    const lost = new TagalongError(cause.code, cause.detail, "unknown");
    for (const { hear } of this.#pending.values()) hear(lost);
    for (const { resolve } of this.#pongs.values()) resolve();
    this.#pending.clear();
  }

  #ask(encode: typeof outgoing.call, request: Request, hear: (answer: Answer) => void): number {
    const tag = ++this.#lastTag;
    const full = this.#pending.size >= maxPending || this.#socket.bufferedAmount >= maxUnsentBytes;
    const refusal = this.ended ?? (full && new TagalongError("overloaded", `too many calls wait for ${this.node}`));
    if (refusal) {
      queueMicrotask(() => hear(refusal));
    } else {
      this.#pending.set(tag, { hear, bytes: request.argument.length });
      this.send(encode(tag, request));
    }
    return tag;
  }

  #expectAnswer(): void {
    const askedAt = performance.now();
    const check = () => {
      const leftMs = askedAt + answerWithinMs + this.#busyMs - performance.now();
      if (leftMs > 0) this.#overdue = setTimeout(check, Math.min(leftMs, answerWithinMs));
      else this.#loseForSilence("it stopped answering");
    };
    this.#overdue ??= setTimeout(check, answerWithinMs);
  }

  #loseForSilence(why: string): void {
    if (!this.ended) this.shared.allowance.noteDropped(this.#uploadMs, this.#soundedAt ?? performance.now());
    this.#lose(why);
  }

  #lose(why: string): void {
    this.end(new TagalongError("unavailable", `no connection to ${this.node || this.url}: ${why}`));
  }

  #receive(message: ArrayBuffer): void {
    if (this.ended) return;
    clearTimeout(this.#overdue);
    [this.#overdue, this.heardAt] = [undefined, performance.now()];
    if (this.#soundedAt !== undefined) this.#roundTripMs = Math.min(this.heardAt - this.#soundedAt, 1000);
    this.#soundedAt = undefined;
    this.#received += message.byteLength;
    if (this.#received >= heartbeatAfterBytes && this.heardAt - this.#beatAt >= heartbeatEveryMs) {
      this.#beatAt = this.heardAt;
      this.send(outgoing.cancel(0)); // of no watch, so it has no answer
    }
    let records: Incoming[];
    try {
      records = this.#inbox.add(new Uint8Array(message));
    } catch (error) {
      this.#lose(String(error));
      return;
    }
    for (const record of records) this.#hear(record);
  }

  #noteArrived(pending: Pending): void {
    const long = carryMs({ length: pending.bytes }) > longestPieceMs;
    pending.bytes = 0;
    if (long && this.#uploadMs <= longestPieceMs) this.shared.allowance.reset();
  }

  #hear(record: Incoming): void {
    const { clock, tokens, allowance } = this.shared;
    if (record.type === "progress" && this.#lastHeard === "progress") allowance.reset();
    this.#lastHeard = record.type;
    switch (record.type) {
      case "welcome":
        clock.set(record.node, record.time, this.#authenticatedOn);
        if (record.expires) tokens.expiresAt(record.expires, record.time);
        this.node = record.node;
        this.changed();
        break;
      case "pong": {
        const ping = this.#pongs.get(record.tag);
        if (ping) clock.set(this.node, record.time, ping.askedOn);
        this.#restMs = Math.min(record.restMs, maxRestMs);
        ping?.resolve();
        this.#pongs.delete(record.tag);
        break;
      }
      case "health":
        if (record.up) this.silent.delete(record.node);
        else this.silent.set(record.node, performance.now());
        if (record.up && record.node === this.node) this.backAt = performance.now();
        this.changed("notice");
        break;
      case "divert":
        this.diverted = record;
        this.changed("notice");
        break;
      case "delta":
        this.#hearDelta(record);
        break;
      case "answer": {
        const { tag, answer } = record;
        const pending = this.#pending.get(tag);
        if (pending) this.#noteArrived(pending);
        if (answer instanceof TagalongError) {
          this.#pending.delete(tag);
          if (answer.code === "unauthenticated") tokens.refused();
          if (!this.node) this.end(answer);
        }
        pending?.hear(answer);
      }
    }
  }

  #hearDelta({ tag, answer, sessionEdits }: Incoming & { type: "delta" }): void {
    const pending = this.#pending.get(tag);
    if (!pending) return;
    try {
      if (!pending.base) throw new RangeError("a delta has no base");
      const session = fromUtf8.decode(patch(utf8.encode(pending.base.session), sessionEdits));
      answer = { ...answer, session, bytes: patch(pending.base.bytes, answer.bytes) };
    } catch (error) {
      this.#lose(String(error));
      return;
    }
    pending.hear(answer);
  }
}
