import { isInteger, parse, stringify } from "lossless-json";
import { TagalongError } from "./error.js";
import { fromUtf8, type Result, utf8 } from "./records.js";

const maxNameBytes = 512;
const maxIdBytes = 8 << 10;
const maxArgumentBytes = 1 << 20;
/** It would be sent as U+FFFD, and two names or IDs would become one. */
const loneSurrogate = /\p{Surrogate}/u;

/** The outcome of a call, or one state of a watch. */
export interface Reply<T = unknown> extends Result {
  /** The result, read as JSON. An integer too large for a number is a bigint. */
  readonly value: T;
  /** The request ID. Empty for a watch. */
  readonly id: string;
  /** The entry that answered. */
  readonly entry: string;
  readonly attempts: number;
  /** Set on a watch's reply if a write that the client had seen is gone for good, and the result is without it. */
  readonly sessionLost?: boolean;
}

const exactly = (digits: string) => (isInteger(digits) && !Number.isSafeInteger(+digits) ? BigInt(digits) : +digits);

/** Their digits alone would be read as a bigint, and of another value. */
const largeNumbers = {
  test: (n: unknown) => Number.isInteger(n) && !Number.isSafeInteger(n),
  stringify: (n: unknown) => (n as number).toExponential(),
};

export function replyOf<T>(result: Result, id: string, entry: string, attempts: number): Reply<T> {
  let value: T | undefined;
  return {
    ...result,
    id,
    entry,
    attempts,
    // Read on first use, so that a result need not be JSON.
    get value() {
      if (value === undefined && result.bytes.length > 0)
        value = parse(fromUtf8.decode(result.bytes), null, {
          parseNumber: exactly,
          onDuplicateKey: ({ newValue }) => newValue,
        }) as T;
      return value as T;
    },
  };
}

export function checkNames(names: Record<string, string>): void {
  for (const [what, text] of Object.entries(names)) {
    if (typeof text !== "string" || loneSurrogate.test(text) || utf8.encode(text).length > maxNameBytes) {
      throw new TagalongError("bad_request", `the ${what}'s name must be text of at most ${maxNameBytes} bytes`);
    }
  }
}

/** Encodes an argument, and refuses a call that would cost the others on its socket their connection. */
export function prepare(method: string, argument: unknown, id = ""): Uint8Array {
  checkNames({ method });
  if (loneSurrogate.test(id)) throw new TagalongError("bad_request", "the request ID is not well-formed text");
  if (utf8.encode(id).length > maxIdBytes) {
    throw new TagalongError("too_large", `the request ID is larger than ${maxIdBytes} bytes`);
  }
  // Bytes are copied, because a retry must send what the first attempt did.
  const bytes =
    argument instanceof Uint8Array
      ? new Uint8Array(argument)
      : utf8.encode(stringify(argument === undefined ? {} : argument, undefined, undefined, [largeNumbers]));
  if (bytes.length > maxArgumentBytes) {
    throw new TagalongError("too_large", `the argument is larger than ${maxArgumentBytes} bytes`);
  }
  return bytes;
}
