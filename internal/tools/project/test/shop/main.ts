// Uses each of the platform's features once.
import { type Call, define, type HttpResponse, Refusal, type Returned, read, write } from "tagalong";
import * as z from "zod";

const Gift = z.object({ to: z.string(), n: z.int().positive() });

function pay(call: Call, n: number) {
  const coins = call.add("coins", n);
  if (coins < 0) throw new Refusal("not enough coins");
  return { coins };
}

let calls = 0;

export const wallet = define("wallet", {
  consistency: "strict",
  feed: { complete: ["warehouse"] },
  methods: {
    grant: write("none", z.object({ n: z.int() }), (call, { n }) => pay(call, n)),
    give: write("own", Gift, (call, { to, n }) => {
      call.send(call.function, to, "grant", { n }, { ifGone: "refund" });
      return pay(call, -n);
    }),
    refund: write("none", (call, { argument }: Returned<{ n: number }>) => pay(call, argument.n)),
    buy: write("own", z.object({ receipt: z.string() }), (call, body) => {
      call.request("store", {
        path: "/verify?v=2",
        body,
        onResponse: "verified",
        context: body.receipt,
        giveUpMs: 60_000,
      });
    }),
    verified: write("none", (call, { status, body, truncated, error, context }: HttpResponse<string>) => {
      call.put(`receipt/${context}`, { status, length: body.length, truncated, error });
    }),
    invest: write("own", (call) => {
      call.every("interest", 60_000, "grant", { n: 1 });
      call.after("maturity", 150_000, "mature");
      call.put("boost", true, 1000);
      call.add("tries", 1, 2000);
    }),
    mature: write("none", (call) => {
      call.cancelTimer("interest");
      call.delete("note");
      call.put("matured", [call.now, call.caller]);
    }),
  },
});

export const probe = define("probe", {
  consistency: "strict",
  lifespanMs: 5000,
  methods: {
    who: read("any", (call) => ({ ...call.caller, calls: ++calls, now: Date.now(), in: [call.function, call.group] })),
    roll: read("any", () => Math.random()),
    config: read("any", (call, name: string) => call.config(name) ?? "none"),
    echo: write("any", (call, value) => {
      console.log("got", value);
      call.put("last", value);
      return value;
    }),
    top: read("any", (call) => call.top("points/", 2)),
    spin: read("any", () => {
      for (;;);
    }),
  },
});

export const lobby = define("lobby", {
  consistency: "strict",
  attendance: {
    watch: "present",
    graceMs: 5000,
    joined: (call) => call.put(`in/${call.caller.id}`, true),
    left: (call) => call.delete(`in/${call.caller.id}`),
  },
  methods: { present: read("own", (call) => [...call.scan("in/")].map(([key]) => key.slice(3))) },
});
