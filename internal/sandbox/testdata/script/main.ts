// The probe again, in TypeScript.
import { type Call, define, migration, read, write } from "tagalong";

type Step = { Op: string; Key: string; Value: string; N: number };

let leftover: unknown = "";

function steps(call: Call, list: Step[]) {
  const seen: string[] = [];
  for (const { Op, Key, Value, N } of list) {
    if (Op === "put") call.put(Key, Value);
    if (Op === "delete") call.delete(Key);
    if (Op === "add") seen.push(`${call.add(Key, N)} ${call.count(Key)}`);
    if (Op === "get") seen.push(call.get<string>(Key) ?? "");
    if (Op !== "scan") continue;
    for (const [key, value] of call.scan(Key, { from: Value, limit: N })) seen.push(`${key}=${JSON.stringify(value)}`);
  }
  return seen;
}

function crash(call: Call) {
  call.put("k", 1);
  throw new Error("out of lanterns");
}

const recurse = (): number => recurse() + 1;
const nest = (depth: number): number => (depth > 0 ? nest(depth - 1) + 1 : 0);
const kinds = ["admin", "player", "group", "timer"];

define("probe", {
  consistency: "bounded",
  boundMs: 500,
  migrations: [migration("2", (c) => c.put("step", 2)), migration("1", crash)],
  migrate(_, { from, to }) {
    throw new Error(`from ${from} to ${to}`);
  },
  methods: {
    steps: write("any", steps),
    readSteps: read("own", steps),
    who: write("none", (c) => [c.function, c.group, kinds.indexOf(c.caller.kind), c.caller.id, c.now, Date.now()]),
    dice: write("none", () => [Math.random()]),
    remember: write("none", (_, argument) => {
      const before = leftover;
      leftover = argument;
      return before;
    }),
    effects: write("none", (call) => {
      call.put("k", 1, 60_000);
      call.send("f", "g", "m", 2);
      call.after("once", 1000, "steps", 3);
      call.every("often", 60_000, "steps", 4);
      call.cancelTimer("old");
    }),
    lend: write("none", (call) => call.put("k", 1, 60_000)),
    log: write("none", () => {
      console.log("one");
      console.error("two");
    }),
    keep: write("none", (call, value) => {
      call.put("kept", value);
      return [value, call.get("kept"), ...call.scan("kept")];
    }),
    mix: write("none", (call) => {
      call.put("n", 12345678);
      return [call.add("n", 1), call.get("n"), call.add("rate", 1, 2000), [...call.scanCounts("n")]];
    }),
    addToText: write("none", (call) => [call.put("word", "sixsix"), call.add("word", 1)]),
    keepCode: write("none", (call, code: string) => {
      call.put("kept", new Function(`return ${code}`)());
      return [typeof call.get("kept"), call.get("kept")];
    }),
    crash: write("none", crash),
    spin: write("none", () => {
      for (;;);
    }),
    nest: write("none", (_, depth: number) => nest(depth)),
    recurse: write("none", recurse),
    hoard: write("none", () => {
      for (const hoard = []; ; ) hoard.push(new Uint8Array(1 << 20));
    }),
    churn: write("none", () => {
      for (let i = 0; i < 2000; i++) new Uint8Array(64 << 10);
    }),
    flood: write("none", (call) => {
      for (const value = "x".repeat(64 << 10); ; ) call.put("k", value);
    }),
  },
});
