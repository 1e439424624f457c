// The records of docs/internals/websocket.md: those that a client writes, and those that it reads.

import { type ErrorCode, Refusal, type TagalongError } from "./error.js";

export const subprotocol = "tagalong.v1";

export type Consistency = "strict" | "bounded" | "causal";

/** What slowed a call down. */
export type Detour = "cold_route" | "rerouted" | "retried" | "failover" | "caught_up" | "stopped";

export interface GroupName {
  readonly function: string;
  readonly group: string;
}

/** Names a call by its request ID and its order's nonce. */
export interface Earlier {
  readonly id: string;
  readonly nonce: number;
}

/** A write's place among the client's writes to its group. */
export interface Order {
  readonly nonce: number;
  readonly firm: boolean;
  /** The client doesn't know the method for a write. */
  readonly unsure: boolean;
  /** It is given up, its ID was made for it, and each of its attempts was unsure. */
  readonly neverSure: boolean;
  readonly givenUp: boolean;
  /** It is given up, and asks only to be fenced off. */
  readonly callOff: boolean;
  readonly after: readonly Earlier[];
  /** The IDs of repeats that have failed. */
  readonly stops: readonly string[];
}

export interface Request extends GroupName {
  readonly method: string;
  readonly argument: Uint8Array;
  readonly id: string;
  /** The ID was made for this call alone. */
  readonly freshId?: boolean;
  readonly session: string;
  readonly timeoutMs: number;
  /** On the cluster's clock. */
  readonly sentMs?: number;
  /** Has the owner give a watch's first result, since a copy may be behind what the watch has shown. */
  readonly resumed?: boolean;
  /** "read" has the call refused if a deploy has turned it into a write. */
  readonly order?: Order | "read" | undefined;
  /** Asks the owner for a stamp above those of the write's keys. */
  readonly raise?: boolean;
}

export interface Result {
  /** The result as the function gave it. */
  readonly bytes: Uint8Array;
  readonly consistency: Consistency;
  /** Absent for a read. A `local` write shows at a cut-off site, and is saved when the cut heals. */
  readonly saved: "yes" | "local" | undefined;
  readonly path: readonly Detour[];
  /** This call gave birth to the group. */
  readonly created: boolean;
  readonly epoch: bigint;
  readonly version: bigint;
  readonly functionVersion: number;
  /** The node that ran the function. */
  readonly node: string;
  readonly session: string;
}

export type Answer = Result | TagalongError;

export type Incoming =
  | { type: "progress" }
  | { type: "welcome"; node: string; time: number; expires: number }
  | { type: "answer"; tag: number; answer: Answer }
  | { type: "delta"; tag: number; answer: Result; sessionEdits: Uint8Array }
  | { type: "health"; node: string; up: boolean }
  | { type: "divert"; own: number; guests: number }
  | { type: "pong"; tag: number; time: number; restMs: number };

export const utf8 = new TextEncoder();
// A name may begin with U+FEFF, which a decoder drops unless told not to.
export const fromUtf8 = new TextDecoder("utf-8", { ignoreBOM: true });

const maxUintBytes = 10;

type Field = number | string | Uint8Array;

function uint(n: number): Uint8Array {
  const bytes = [];
  for (; n >= 128; n = Math.floor(n / 128)) bytes.push((n % 128) | 128);
  return Uint8Array.of(...bytes, n);
}

function chunksOf(field: Field): Uint8Array[] {
  if (typeof field === "number") return [uint(field)];
  const bytes = typeof field === "string" ? utf8.encode(field) : field;
  return [uint(bytes.length), bytes];
}

const sizeOf = (chunks: Uint8Array[]) => chunks.reduce((sum, chunk) => sum + chunk.length, 0);

export function record(type: number, ...fields: Field[]): Uint8Array {
  const body = fields.flatMap(chunksOf);
  return join([Uint8Array.of(type), uint(sizeOf(body)), ...body]);
}

export function join(chunks: Uint8Array[]): Uint8Array {
  const whole = new Uint8Array(sizeOf(chunks));
  let at = 0;
  for (const chunk of chunks) {
    whole.set(chunk, at);
    at += chunk.length;
  }
  return whole;
}

function orderFields(order: Request["order"]): Field[] {
  if (!order || order === "read") return [0, order ? 1 : 0];
  const { nonce, firm, unsure, neverSure, givenUp, callOff, after } = order;
  return [
    nonce,
    Number(firm) + 2 * Number(unsure) + 4 * Number(neverSure),
    callOff ? 2 : Number(givenUp),
    after.length,
    ...after.flatMap(({ id, nonce }) => [id, nonce]),
  ];
}

/** These come after "bulk" and "timed", and the record may end before them. */
function lastFields({ order, raise }: Request): Field[] {
  const stops = typeof order === "object" ? [order.stops.length, ...order.stops] : [];
  return raise || stops.length > 1 ? [0, 0, ...stops, raise ? 1 : 0] : [];
}

const request = (type: number) => (tag: number, r: Request) =>
  record(
    type,
    ...[tag, r.timeoutMs, r.function, r.group, r.method, r.id, r.session, r.argument],
    ...[r.freshId ? 1 : 0, r.sentMs ?? 0, r.resumed ? 1 : 0, ...orderFields(r.order), ...lastFields(r)],
  );

export const outgoing = {
  // It asks to be told of a long message's progress, and takes the entry's in pieces, and deltas.
  auth: (token: string) => record(1, token, 1, 1, 1),
  call: request(2),
  watch: request(3),
  cancel: (tag: number) => record(4, tag),
  approach: (arriving: boolean, name: GroupName, session: string) =>
    record(5, Number(arriving), name.function, name.group, session),
  observe: (node: string) => record(6, node),
  ping: (tag: number) => record(7, tag),
  lookout: (lookout: boolean) => record(8, Number(lookout)),
};

class Reader {
  #at = 0;

  constructor(private readonly data: Uint8Array) {}

  get done(): boolean {
    return this.#at >= this.data.length;
  }

  byte(): number {
    const byte = this.data[this.#at++];
    if (byte === undefined) throw new RangeError("a record is cut short");
    return byte;
  }

  bigint(): bigint {
    for (let n = 0n, shift = 0n; shift < 64n; shift += 7n) {
      const byte = this.byte();
      n |= BigInt(byte & 127) << shift;
      if (byte < 128) return n;
    }
    throw new RangeError("a record holds a number of more than 64 bits");
  }

  number(): number {
    return Number(this.bigint());
  }

  bytes(): Uint8Array {
    const length = this.number();
    const start = this.#at;
    this.#at += length;
    if (this.#at > this.data.length) throw new RangeError("a record is cut short");
    return this.data.subarray(start, this.#at);
  }

  text(): string {
    return fromUtf8.decode(this.bytes());
  }
}

const levels: readonly Consistency[] = ["strict", "bounded", "causal"];
const savings = [undefined, "yes", "local"] as const;
const detours: readonly Detour[] = ["cold_route", "rerouted", "retried", "failover", "caught_up", "stopped"];

function readResult(r: Reader, readSession = () => r.text()): Result {
  const consistency = levels[r.number() - 1] ?? "strict";
  const saved = savings[r.number()];
  const flags = r.number();
  return {
    consistency,
    saved,
    path: detours.filter((_, bit) => flags & (1 << bit)),
    created: r.number() !== 0,
    epoch: r.bigint(),
    version: r.bigint(),
    functionVersion: r.number(),
    node: r.text(),
    session: readSession(),
    bytes: r.bytes(),
  };
}

function readDelta(r: Reader): Incoming {
  const tag = r.number();
  let sessionEdits: Uint8Array = new Uint8Array();
  const answer = readResult(r, () => {
    sessionEdits = r.bytes();
    return "";
  });
  return { type: "delta", tag, answer, sessionEdits };
}

/** Bounds a result that a delta starts from or gives. */
export const maxDeltaBytes = 64 << 10;

/** Applies a delta's edits. Throws a RangeError if they are malformed. */
export function patch(old: Uint8Array, edits: Uint8Array): Uint8Array {
  const chunks: Uint8Array[] = [];
  for (const r = new Reader(edits); !r.done; ) {
    const [added, from, length] = [r.bytes(), r.number(), r.number()];
    if (from + length > old.length) throw new RangeError("a delta passes the end of its base");
    chunks.push(added, old.subarray(from, from + length));
  }
  if (sizeOf(chunks) > maxDeltaBytes) throw new RangeError("a delta gives too much");
  return join(chunks);
}

function readError(r: Reader): TagalongError {
  const applied = r.number() === 0 ? "no" : "unknown";
  const [code, detail, session] = [r.text() as ErrorCode, r.text(), r.text()];
  r.bytes(); // the node
  const consistency = levels[r.number() - 1];
  const stopped = (r.number() & (1 << detours.indexOf("stopped"))) !== 0;
  for (let i = 0; i < 2; i++) r.bigint(); // the epoch and the version
  const optional = () => (r.done ? 0 : r.number());
  const retryAfterMs = optional();
  for (let i = 0; i < 4; i++) optional(); // the timing
  return new Refusal(code, detail, applied, consistency, session, retryAfterMs, stopped, optional());
}

/** Gives how many bytes of a stream are whole records, and how long it must grow before one more is. */
export function measure(stream: Uint8Array): { whole: number; needed: number } {
  for (let whole = 0; ; ) {
    // A record's head is its type and its length, whose last byte is the first below 128.
    const head = stream.subarray(whole + 1, whole + 1 + maxUintBytes);
    const last = head.findIndex((byte) => byte < 128);
    if (last < 0 && head.length < maxUintBytes) return { whole, needed: stream.length + 1 };
    const end = whole + 2 + last + new Reader(head).number();
    if (end > stream.length) return { whole, needed: end };
    whole = end;
  }
}

/** Gives a message's records, without those of unknown types. Throws a RangeError if one is malformed. */
export function parse(message: Uint8Array): Incoming[] {
  const records: Incoming[] = [];
  for (const all = new Reader(message); !all.done; ) {
    const type = all.byte();
    const r = new Reader(all.bytes());
    if (type === 129) records.push({ type: "welcome", node: r.text(), time: r.number(), expires: r.number() });
    if (type === 130) records.push({ type: "answer", tag: r.number(), answer: readResult(r) });
    if (type === 131) records.push({ type: "answer", tag: r.number(), answer: readError(r) });
    if (type === 132) records.push({ type: "health", node: r.text(), up: r.number() !== 0 });
    if (type === 134) records.push({ type: "divert", own: r.number(), guests: r.number() });
    if (type === 136) records.push(readDelta(r));
    if (type === 135) records.push({ type: "progress" });
    if (type === 133)
      records.push({ type: "pong", tag: r.number(), time: r.number(), restMs: r.done ? 0 : r.number() });
  }
  return records;
}
