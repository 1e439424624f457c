import { type Incoming, join, measure, parse } from "./records.js";

/** Gathers an entry's messages, which may end within a record. */
export class Inbox {
  #pieces: Uint8Array[] = [];
  /** Bytes that must come before it is worth another look. */
  #missing = 0;

  /** A record has begun, and is not yet whole. */
  get partial(): boolean {
    return this.#pieces.length > 0;
  }

  /** Gives the records that are now whole. Throws a RangeError if one is malformed. */
  add(message: Uint8Array): Incoming[] {
    this.#pieces.push(message);
    this.#missing -= message.length;
    if (this.#missing > 0) return [];
    const stream = this.#pieces.length > 1 ? join(this.#pieces) : message;
    const { whole, needed } = measure(stream);
    [this.#pieces, this.#missing] = [whole < stream.length ? [stream.subarray(whole)] : [], needed - stream.length];
    return parse(stream.subarray(0, whole));
  }
}
