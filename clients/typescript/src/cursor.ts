import { parse, stringify } from "lossless-json";
import { TagalongError } from "./error.js";
import { fromUtf8, utf8 } from "./records.js";
import type { Reply } from "./reply.js";
import type { Watch } from "./watch.js";

/** Lets items gather, since each step of a cursor counts as a call. */
const paceMs = 100;

/** Keeps each number's digits. */
function fieldsOf(json: Uint8Array): Record<string, unknown> | undefined {
  try {
    const value = parse(fromUtf8.decode(json).trim() || "{}", null, { onDuplicateKey: ({ newValue }) => newValue });
    return value && Object.getPrototypeOf(value) === Object.prototype ? (value as Record<string, unknown>) : undefined;
  } catch {
    return undefined;
  }
}

/** Watches afresh from each result's cursor. The last watch stays open until then, since it may count as attendance. */
export async function* followCursor<T>(
  cursor: string,
  argument: Uint8Array,
  open: (argument: Uint8Array, before?: Watch<T>) => Watch<T> | undefined,
): AsyncGenerator<Reply<T>, void> {
  const fields = fieldsOf(argument);
  if (!fields) throw new TagalongError("bad_request", "the argument of a watch with a cursor must be an object");
  let watch = open(argument);
  watch?.start();
  try {
    for (let first = true; watch; first = false) {
      const openedAt = performance.now();
      let got = await watch.next();
      while (got && !advance(fields, cursor, got) && !first && !got.sessionLost) got = await watch.next();
      if (!got) return;
      yield got;
      await new Promise((resolve) => setTimeout(resolve, Math.max(openedAt + paceMs - performance.now(), 0)));
      const before = watch;
      watch = open(utf8.encode(stringify(fields)), before);
      watch?.start();
      before.stop();
    }
  } finally {
    watch?.stop();
  }
}

/** Puts a reply's cursor among the fields, and reports whether it has moved. */
function advance(fields: Record<string, unknown>, cursor: string, { bytes }: Reply<unknown>): boolean {
  const next = fieldsOf(bytes)?.[cursor];
  if (next === undefined)
    throw new TagalongError("bad_request", `the result has no field "${cursor}", which is the watch's cursor`);
  const moved = stringify(next) !== stringify(fields[cursor]);
  fields[cursor] = next;
  return moved;
}
