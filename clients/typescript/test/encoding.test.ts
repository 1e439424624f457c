import fc from "fast-check";
import { expect, test } from "vitest";
import { Inbox } from "../src/inbox.js";
import { parse, type Result, record } from "../src/records.js";
import { prepare, replyOf } from "../src/reply.js";
import { advance } from "../src/session.js";

fc.configureGlobal({ seed: 1, numRuns: 3000 });

const text = fc.string({ unit: "binary" }).chain((s) => fc.constantFrom(s, `\uFEFF${s}`));

test("a record is read as it was written, past unknown types and fields", () => {
  fc.assert(
    fc.property(text, fc.maxSafeNat(), fc.uint8Array(), (node, time, extra) => {
      const message = Uint8Array.of(...record(200, extra), ...record(129, node, time, 0, extra));
      expect(parse(message)).toEqual([{ type: "welcome", node, time, expires: 0 }]);
    }),
  );
});

test("records survive any cutting into messages", () => {
  const names = fc.array(
    fc.oneof(
      text,
      fc.nat(300).map((length) => "x".repeat(length)),
    ),
  );
  fc.assert(
    fc.property(names, fc.infiniteStream(fc.integer({ min: 1, max: 200 })), (nodes, sizes) => {
      const stream = Uint8Array.from(nodes.flatMap((node) => [...record(132, node, 1)]));
      const [inbox, heard] = [new Inbox(), [] as unknown[]];
      for (let at = 0, size = 0; at < stream.length; at += size) {
        size = sizes.next().value;
        heard.push(...inbox.add(stream.subarray(at, at + size)));
      }
      expect([heard, inbox.partial]).toEqual([nodes.map((node) => ({ type: "health", node, up: true })), false]);
    }),
  );
  expect(() => new Inbox().add(new Uint8Array(20).fill(255))).toThrow(RangeError);
});

test("epochs and versions keep all 64 bits", () => {
  const most = [255, 255, 255, 255, 255, 255, 255, 255, 255, 1];
  const body = [7, 1, 1, 0b1001, 0, ...most, ...most, 1, 0, 0, 0];
  expect(parse(Uint8Array.of(130, body.length, ...body))).toMatchObject([
    { tag: 7, answer: { epoch: 2n ** 64n - 1n, version: 2n ** 64n - 1n, path: ["cold_route", "failover"] } },
  ]);
});

test("a malformed message is a RangeError and nothing worse", () => {
  const whole = record(130, 1, 1, 1, 0, 0, 1, 1, 1, "node", "session", "result");
  for (let length = 1; length < whole.length; length++)
    expect(() => parse(whole.subarray(0, length))).toThrow(RangeError);
  fc.assert(
    fc.property(fc.integer({ min: 129, max: 133 }), fc.uint8Array({ maxLength: 40 }), (type, body) => {
      try {
        parse(Uint8Array.of(type, body.length, ...body));
      } catch (error) {
        expect(error).toBeInstanceOf(RangeError);
      }
    }),
  );
});

test("JSON keeps 64-bit integers, and text that looks like them", () => {
  const awkward = fc.constantFrom(
    "12",
    "n",
    '"',
    "\\",
    ":",
    ",",
    "[",
    "]",
    "}",
    " ",
    "-",
    "9007199254740993",
    "__proto__",
  );
  const word = fc.string({ unit: awkward, maxLength: 6 });
  const big = fc.bigInt({ min: 2n ** 53n, max: 2n ** 63n - 1n }).chain((n) => fc.constantFrom(n, -n));
  const plain = fc.oneof(word, big, fc.maxSafeInteger(), fc.constantFrom(0.5, 2 ** 60, -(2 ** 53), 1e300, 1e-7, null));
  fc.assert(
    fc.property(fc.dictionary(word, fc.oneof(plain, fc.array(plain)), { noNullPrototype: true }), (value) => {
      const back = replyOf<object>({ bytes: prepare("m", value) } as Result, "", "", 1).value;
      expect(Object.entries(back).sort()).toEqual(Object.entries(value).sort());
    }),
  );
});

test("of a key that a result repeats, the last value counts, as in JSON.parse", () => {
  const bytes = new TextEncoder().encode('{"n":1,"n":2}');
  expect(replyOf({ bytes } as Result, "", "", 1).value).toEqual({ n: 2 });
});

test("a reply's session replaces only the tokens that its call carried", () => {
  expect(advance("", "", "a")).toBe("a");
  expect(advance("a", "a", "b")).toBe("b");
  expect(advance("b", "a", "c")).toBe("b,c");
  expect(advance("b,c,d", "b,c", "d")).toBe("d");
});
