// Each method meets a rule of the language that decides whether its call may commit.
import { type Call, define, Refusal, read, write } from "tagalong";

async function pay(call: Call, n: number) {
  if (call.count("gold") < n) throw new Refusal("too poor");
  call.add("gold", -n);
}

let ready = false;
Promise.resolve().then(() => (ready = true));

const id = 76561198000000001n;

class Bag {
  #items = [1];
  *[Symbol.iterator]() {
    yield* this.#items;
  }
}

class Sword {
  edge = 3;
  get [Symbol.toStringTag]() {
    return "Sword";
  }
}

const lazy: Record<string, (call: Call) => unknown> = {
  mapped: (call) => (call.scan("") as any).map(String),
  inner: (call) => ({ items: call.scan("") }),
  values: () => [new Map([[1, 2]]).values()],
  promised: () => ({ gold: Promise.resolve(1) }),
};

const unreadable: Record<string, () => unknown> = {
  map: () => Object.assign(new Map([[1, 2]]), { slots: 10 }),
  iterator: () => ({ items: [1].values() }),
  buffer: () => ({ fog: new ArrayBuffer(2) }),
  undefined: () => [1, undefined],
  hole: () => new Array(2),
  function: () => ({ a: 1, hit() {} }),
  date: () => ({ until: new Date(NaN) }),
  error: () => ({ cause: new Error("lost") }),
  params: () => ({ params: new URL("https://game.example/?invite=owls").searchParams }),
  pairs: () => [new URLSearchParams("a=1").entries()],
  frozen: () => Object.freeze([new URLSearchParams("a=1")]),
  collection: () => ({ bag: new Bag() }),
  later: () => ({ items: (async function* () {})() }),
  nan: () => ({ toJSON: () => NaN }),
};

const nodeOnly: Record<string, () => unknown> = {
  order: () => "ä".localeCompare("z", "sv"),
  caseFirst: () => "a".localeCompare("A", "en", { caseFirst: "upper" }),
  date: () => new Date("level 5"),
  midnight: () => Date.parse("2027-01-07T24:00:00.0000000000Z"),
  capitals: () => "i".toLocaleUpperCase("tr"),
  digits: () => (1234.5).toLocaleString("de"),
  currency: () => [5].toLocaleString("en", { style: "currency", currency: "EUR" }),
  zone: () => new Date(0).toLocaleDateString("en-US", { timeZone: "Asia/Tokyo" }),
  month: () => new Date(0).toLocaleString(undefined, { month: "long" }),
  arguments: () => Math.max(...new Array(70_000).fill(1)),
  bigint: () => 1n << 2_000_000n,
  groups: () => new RegExp("(a)".repeat(300)),
  capture: () => /(a)/.test("a") && RegExp.$1,
};

define("language", {
  consistency: "strict",
  methods: {
    lazy: read("any", (call, name: string) => lazy[name]!(call)),
    post: write("any", (call, name: string) => call.request("store", { body: unreadable[name]!() })),
    instances: write("any", (call) => {
      call.put("k", [new Sword(), new (class {})(), new Uint8Array(), new URL("a:b")]);
      return call.get("k");
    }),
    named: read("any", (call: any, name: string) => [call[name]("n/", 1, 1)]),
    oops: read("any", (_, thrown) => {
      throw thrown;
    }),
    ready: read("any", () => ready),
    roster: read("any", () => ["bob", "Zoe", "alice"].sort((a, b) => a.localeCompare(b))),
    compare: read("any", (_, [a, b]: string[]) => a!.localeCompare(b!)),
    // Each of the first keys takes one further on, across the ends of pages.
    pairUp: write("any", (call, counts: boolean) => {
      const key = (n: number) => `waiting/${1000 + n}`;
      for (let n = 0; n < 600; n++) call.put(key(n), n);
      const seen = [];
      for (const [, n] of counts ? call.scanCounts("waiting/", { limit: 200 }) : call.scan<number>("waiting/", { limit: 200 })) {
        call.delete(key(n + 1));
        call.delete(key(n + 2));
        seen.push(n);
      }
      for (const [, n] of call.scanCounts("waiting/", { limit: 2 })) seen.push(n, call.add(key(3), 10));
      return [seen.length, seen.slice(198)];
    }),
    abandon: write("any", (call) => {
      async function* guarded() {
        try {
          yield 1;
        } finally {
          for (let n = 0; n < 9; n++) await n;
          call.put("last", "released");
        }
      }
      (async () => {
        for await (const n of guarded()) throw n;
      })().catch(() => call.put("last", "caught"));
    }),
    last: read("any", (call) => call.get("last")),
    attempt: write("any", (call, name: string) => {
      try {
        nodeOnly[name]!();
      } catch {}
      call.add("sword", 1);
    }),
    hoard: read("any", () => [2 ** 60, -(2 ** 53), 1e21, Infinity, 2n ** 60n]),
    buy: write("any", (call) => {
      pay(call, 10);
      call.add("sword", 1);
    }),
    haggle: write("any", (call) => {
      const paid = pay(call, 10);
      Promise.resolve().then(() => paid.catch(() => call.add("debt", 10)));
    }),
    loot: write("any", (call) => {
      ["gem"].forEach(async (item) => {
        await pay(call, 0);
        call.add(item, 1);
      });
    }),
    counts: read("any", (call) => Object.fromEntries(call.scanCounts(""))),
    thaw: write("any", (call) => {
      (Object.freeze({ gold: 1 }) as { gold: number }).gold = 0;
      call.add("sword", 1);
    }),
    put: write("any", (call, name: string) => call.put("k", unreadable[name]!())),
    send: write("any", (call, name: string) => call.send("f", "g", "m", unreadable[name]!())),
    readable: write("any", (call) => {
      const slow = { get id() { return id; }, gone: undefined, at: new Date(0), none: null, bytes: new Uint8Array([7]) };
      call.send("f", "g", "m", slow);
      call.send("f", "g", "m", 2 ** 60);
      call.after("t", 1, "buy", { id, gold: 2 ** 60 });
      call.send("f", "g", "m");
      return slow;
    }),
    pack: read("any", () => JSON.stringify({ id }, (_, v) => (typeof v === "bigint" ? `${v}` : v))),
    copy: read("any", () => JSON.parse(JSON.stringify({ id }))),
    overflow: write("any", (call) => {
      call.add("n", Number.MAX_SAFE_INTEGER);
      try {
        call.add("n", 100);
      } catch {}
    }),
    generate: write("any", function* (call) {
      yield call.add("sword", 1);
    }),
    keep: write("any", (call, lifetime: number) => {
      call.put("k", 1, lifetime);
      return call.get("k");
    }),
    descend: write("any", (call) => {
      try {
        JSON.stringify(Array.from({ length: 20_000 }).reduce((inner) => [inner], 0), null);
      } catch {}
      call.add("sword", 1);
    }),
    stock: write("any", (call) => {
      const items = Array.from({ length: 14_000 }, (_, id) => ({ id, name: "x", at: { shelf: 1, box: [1, 2] } }));
      call.put("k", { items, total: { toJSON: () => 5 } });
    }),
    // It names the checks that fail. The engine keeps a long string that was joined as its parts.
    joined: read("any", () => {
      const digits = "0".repeat(600);
      const join = (n: number) => `${n}${digits}`;
      const whole = Array.from({ length: 64 }, (_, n) => [...join(n)].join(""));
      // biome-ignore lint/suspicious/noDoubleEquals: it is what is tested
      const loosely = (a: unknown, b: unknown) => a == b;
      const checks = {
        set: whole.every((_, n) => new Set(whole).has(join(n))),
        equal: loosely(join(1), whole[1]) && loosely(whole[1], join(1)) && !loosely(join(1), whole[2]),
        object: loosely(join(1), [whole[1]]) && loosely(whole[1], { toString: () => join(1) }),
        bigint: (join(1) as unknown as bigint) <= 10n ** 600n,
        spread: Object.keys({ ...(join(1) as unknown as object) }).length === 601 && "1" in { ...("ab" as unknown as object) },
      };
      return Object.entries(checks).flatMap(([name, holds]) => (holds ? [] : [name]));
    }),
    // It names the pairs that compare otherwise than two bigints do.
    mixed: read("any", () => {
      const powers = [0, 1, 30, 31, 32, 33, 52, 53, 62, 63, 64, 65, 96, 200];
      const all = powers.flatMap((p) => [-1n, 0n, 1n].flatMap((off) => [2n ** BigInt(p) + off, -(2n ** BigInt(p)) - off]));
      const numbers = all.flatMap((n) => [Number(n), Number(n) + 0.5]);
      const right = (a: bigint, b: number) => {
        const [x, y] = [2n * a, BigInt(2 * b)];
        return a < b === x < y && a <= b === x <= y && b < a === y < x && b <= a === y <= x;
      };
      return all.flatMap((a) => numbers.filter((b) => !right(a, b)).map((b) => `${a} ${b}`)).slice(0, 3);
    }),
    logCycle: read("any", () => {
      const loop: unknown[] = [];
      loop.push(loop);
      console.log(loop);
    }),
  },
});
