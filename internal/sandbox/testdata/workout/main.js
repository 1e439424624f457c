// Works the engine's functions that the runtime replaces. Node gives the same answers.
import { define, read } from "tagalong";
import { exercises } from "./exercises.js";

const methods = Object.fromEntries(Object.entries(exercises).map(([name, run]) => [name, read("any", (_, seed) => run(seed))]));

// Each of these would pass the limit on memory if it leaked.
methods.cycles = read("any", () => {
  for (let i = 0; i < 700; i++) {
    const cycle = { load: new Uint8Array(100_000), more: new Array(30).fill(0).map((n) => [n]) };
    cycle.cycle = cycle;
  }
});
methods.reads = read("any", (call) => {
  const ballast = new Uint8Array(55 << 20);
  for (let i = 0; i < 100 && ballast; i++) {
    for (const [key, value] of call.scan("big")) if (key && value) break;
    try {
      call.get("bad");
    } catch {}
  }
});

methods.scans = read("any", (call) => {
  const ended = call.scan("n/");
  const [first] = ended;
  const outer = [];
  for (const [a] of call.scan("n/", { limit: 2 })) for (const [b] of call.scan("n/", { from: a, limit: 1.5 })) outer.push(a + b);
  const helped = call.scanCounts("n/").drop(299).map(([, n]) => n).toArray();
  return [first, ended.next(), outer, helped, [...call.scan("n/", { limit: -1 })], `${ended}`];
});

methods.queries = read("any", (call) => {
  const near = (limit) => call.near("at/", { lat: 1, lon: 2 }, 200, limit);
  return [call.top("n/", 2), call.bottom("n/", 1), call.top("n/", -1), near(), near(1).map(([key]) => key)];
});

methods.ranks = read("any", (call) => [call.rank("n/", "n/298"), call.rankFromBottom("n/", "n/298"), call.rank("n/", "n/none")]);

methods.from = read("any", (call) => [call.topFrom("n/", 3, 1), call.topFrom("n/", -5, 1), call.bottomFrom("n/", 299, Infinity).length, call.topFrom("n/", 2 ** 40, 1)]);

methods.ahead = read("any", (call) => {
  const n = call.count("n/298");
  return [call.countAbove("n/", n), call.countAbove("n/", n, "n/x"), call.countBelow("n/", n), call.countAbove("n/", 2 ** 40)];
});

define("workout", { consistency: "strict", methods });
