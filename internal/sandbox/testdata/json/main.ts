// Holds the runtime's JSON to the engine's own.
import { define, read, write } from "tagalong";

const { parse: quickParse, stringify: quickStringify, rawJSON } = JSON as any;
// A second argument leads to the engine's own.
const parse = (text: unknown, revive?: unknown) => quickParse(text, revive);
const stringify = (value: unknown, replace?: unknown) => quickStringify(value, replace);
let slowly = 0; // how often the SDK has turned to the engine
JSON.parse = (text, revive) => (slowly++, parse(text, revive));
JSON.stringify = (value: unknown, replace: unknown) => (slowly++, stringify(value, replace));

function attempt(work: () => unknown): unknown {
  try {
    return work();
  } catch (error) {
    return new Error(`${(error as Error).name}`);
  }
}

/** Shows all that a script could tell about parsed data. */
function describe(value: any): string {
  if (value instanceof Error) return value.message;
  if (typeof value !== "object" || value === null) return `${typeof value} ${Object.is(value, -0) ? "-0" : escape(value)}`;
  const own = Reflect.ownKeys(value).map((key) => {
    const { value: part, ...flags } = Object.getOwnPropertyDescriptor(value, key)!;
    return `${escape(key as string)} ${Object.values(flags)} ${describe(part)}`;
  });
  return `${[Object.prototype, Array.prototype].indexOf(Object.getPrototypeOf(value))} ${Object.isExtensible(value)} {${own}}`;
}

const exactly = (_: string, value: unknown, { source }: { source: string }) =>
  typeof value === "number" && !Number.isSafeInteger(value) && /^-?\d+$/.test(source) ? BigInt(source) : value;

/** The same, where a key comes twice: then the engine can show a reviver the wrong source. */
function parseExactly(text: string): unknown {
  parse(text);
  const mark = (token: string) => (/^-?\d+$/.test(token) && !Number.isSafeInteger(+token) ? `"bigint ${token}"` : token);
  return parse(text.replace(/"(?:[^"\\]|\\.)*"|[-\d][-+.\deE]*/g, mark), (_: string, value: unknown) =>
    typeof value === "string" && value.startsWith("bigint ") ? BigInt(value.slice(7)) : value,
  );
}

const below = (n: number) => Math.floor(Math.random() * n);
const oneOf = <T>(...all: T[]) => all[below(all.length)]!;
const some = <T>(most: number, make: () => T) => Array.from({ length: below(most + 1) }, make);

const character = () => String.fromCharCode(oneOf(97, 98, 32, 34, 92, below(128), below(256), below(0x10000), 0xd800 + below(0x800)));
const ascii = () => "lantern-0123456789".repeat(2).slice(below(36));
const long = (): string => ascii().repeat(60) + ascii().repeat(60);
const string = () => oneOf(ascii, ascii, () => some(12, character).join(""), () => `${ascii()}😀é`, () => (below(9) ? "" : long().slice(below(2))))();
const number = () =>
  oneOf(
    () => below(200) - 100,
    () => (Math.random() - 0.5) * 10 ** (below(28) - 12),
    () => Number((Math.random() * 1000).toFixed(below(9))),
    () => below(2 ** below(54)) / 2 ** below(12),
    () => oneOf(-0, 2 ** 31, -(2 ** 31), 2 ** 32, 2 ** 53 - 1, 2 ** -7, 0.1 + 0.2, 5e-324),
  )();

class Point {
  x = 1;
}
class Named {
  toJSON = undefined;
}
const hidden = (name: string, value: unknown) => Object.defineProperty({ a: 1 }, name, { value });
// prettier-ignore
const oddities: (() => unknown)[] = [
  () => NaN, () => -Infinity, () => 2 ** 53, () => 1e21, () => Math.random() * 1e22, () => Symbol(), () => () => 1, () => new Map(), () => new Set(),
  () => [, 1], () => new Array(2), () => Object.assign([1], { extra: 2 }), () => Object.assign([1], { toJSON: () => 2 }), () => Object.freeze([1]),
  () => [undefined], () => new Date(NaN),
  () => ({ get a() { return 1; } }), () => ({ toJSON: (key: string) => key }), () => Object.create({ toJSON: () => 3 }), () => hidden("toJSON", () => 4),
  () => new Named(), () => new Number(1), () => new String("s"), () => new Uint8Array(2), () => new Proxy({ a: 1 }, {}), () => rawJSON("1.0"), () => new Error("e"),
  () => Object.create(new Proxy({}, { get: () => () => 5 })), () => ({ [Symbol.iterator]: 1, [Symbol.for("s")]: 2 }), () => Math,
  () => ({ b: 1, 2: 1, 1: 1 }), () => ({ b: 1, 4294967294: 1, 2147483648: 2, 4294967295: 3 }), () => new (class extends Array {})(),
  () => Object.assign(new Date(0), { [oneOf<PropertyKey>("toJSON", "toISOString", "valueOf")]: () => NaN }),
  () => { const loop: unknown[] = []; loop.push(loop); return loop; },
  () => { let deep: unknown = 1; for (let i = 0; i < 40; i++) deep = [{ deep }]; return deep; },
];

function generate(odd: boolean, depth = 0): unknown {
  const part = () => (below(12) ? generate(odd, depth + 1) : undefined);
  const record = () => Object.fromEntries(some(5, () => [odd ? string() : `k${string()}`, part()]));
  if (odd && below(12) === 0) return oneOf(...oddities)();
  return oneOf<() => unknown>(
    string,
    number,
    number,
    () => oneOf<unknown>(null, true, false, 7n, -(2n ** 70n), new Point(), hidden("h", 1), Object.create(null), { 1: 1, 7: 2, a: 3 }),
    () => new Date((number() * 1e6) % 8e15),
    () => Object.fromEntries(some(40, () => [oneOf(below(50), below(2 ** 31), -1, "z"), oneOf(1, undefined)])),
    () => (depth > 3 ? [] : some(5, () => part() ?? null)),
    () => (depth > 3 ? {} : record()),
    () => {
      const value: any = { gone: 1, kept: part() };
      delete value.gone;
      return value;
    },
  )();
}

const exact = (_: string, part: unknown) => (typeof part === "bigint" ? rawJSON(`${part}`) : part);

function storable(this: any, key: string, part: unknown) {
  const lost = part === undefined ? Array.isArray(this) : part === null ? this[key] instanceof Date : ["function", "symbol"].includes(typeof part);
  const hides = part === Math || (part instanceof Object && Object.hasOwn(part, Symbol.iterator));
  if (lost || hides || [Map, Set, Error].some((each) => part instanceof each) || (typeof part === "number" && !Number.isFinite(part))) throw new TypeError();
  return typeof part === "number" && Math.abs(part) > Number.MAX_SAFE_INTEGER ? rawJSON(part.toExponential()) : exact(key, part);
}

define("json", {
  consistency: "strict",
  methods: {
    // The group's name lists the texts, which are also the values of the keys "value/N".
    decode: read("any", (call) => {
      for (const [i, text] of call.group.split("|next|").entries()) {
        const name = `value/${`${i}`.padStart(4, "0")}`;
        if (describe(attempt(() => quickParse(text))) !== describe(attempt(() => parse(text)))) return `JSON.parse differs at ${text}`;
        for (const read of [() => call.get(name), () => call.scan(name).next().value[1]]) {
          const [before, got] = [slowly, attempt(read)];
          const want = describe(attempt(() => (slowly > before ? parse(text, exactly) : parseExactly(text))));
          if (describe(got) !== want) return `${text} gave ${describe(got)}, not ${want}`;
          if (got instanceof Object) Object.assign(got, { 0: 1, added: 2 }); // which the next reading mustn't show
        }
      }
      return { slowly };
    }),
    // Each value is sent and stored, and each time the engine's text for it follows as a deleted key.
    encode: write("any", (call, odd: boolean) => {
      for (let i = 0; i < 300; i++) {
        const value = generate(odd);
        if (`${attempt(() => quickStringify(value))}` !== `${attempt(() => stringify(value))}`) return `JSON.stringify differs at ${stringify(value, exact)}`;
        for (const [ours, theirs] of [
          [() => call.send("f", "g", "m", value), () => stringify(value, storable) ?? storable("", NaN)],
          [() => call.put("k", value), () => stringify(value, storable) ?? storable("", NaN)],
        ]) {
          const [got, want] = [attempt(ours!), attempt(theirs!)];
          if (got instanceof Error !== want instanceof Error) return `${got} for ${want}`;
          if (typeof want === "string") call.delete(`=${want}`);
        }
      }
      return { slowly };
    }),
  },
});
