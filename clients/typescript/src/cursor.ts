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

/** Watches afresh from each result's cursor. No watch is open while the reader has a reply, so a slow one misses nothing. */
export async function* followCursor<T>(
  cursor: string,
  argument: Uint8Array,
  open: (argument: Uint8Array, before?: Watch<T>) => Watch<T> | undefined,
): AsyncGenerator<Reply<T>, void> {
  const fields = fieldsOf(argument);
  if (!fields) throw new TagalongError("bad_request", "the argument of a watch with a cursor must be an object");
  for (let watch = open(argument), first = true; watch; first = false) {
    const openedAt = performance.now();
    let got: Reply<T> | undefined;
    for await (const reply of watch.replies()) {
      const next = fieldsOf(reply.bytes)?.[cursor];
      if (next === undefined)
        throw new TagalongError("bad_request", `the result has no field "${cursor}", which is the watch's cursor`);
      if (!first && !reply.sessionLost && stringify(next) === stringify(fields[cursor])) continue;
      [got, fields[cursor]] = [reply, next];
      break;
    }
    if (!got) return;
    yield got;
    await new Promise((resolve) => setTimeout(resolve, Math.max(openedAt + paceMs - performance.now(), 0)));
    watch = open(utf8.encode(stringify(fields)), watch);
  }
}
