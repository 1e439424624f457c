import { define, type HttpRequest, type HttpResponse, Refusal, type Returned, read, write } from "tagalong";

define("courier-ts", {
  consistency: "causal",
  methods: {
    send: write("none", (call, { to, n }: { to: string; n: number }) => {
      for (let i = 0; i < n; i++) call.send("courier-ts", to, "take", call.add(`sent/${to}`, 1), { ifGone: "note" });
    }),
    take: write("none", (call, n: number) => {
      if (call.add("count", 1) !== n) throw new Refusal(`message ${n} is out of its turn`);
    }),
    ask: write("any", (call, { n, ...request }: HttpRequest & { n: number }) => {
      call.request("service", { ...request, body: ["é"], context: n });
    }),
    note: write("none", (call, outcome: HttpResponse<number> | Returned<number>) => {
      call.add("count", 1);
      call.put("last", outcome);
    }),
    count: read("none", (call) => ({ count: call.count("count"), last: call.get("last") ?? null })),
  },
});
