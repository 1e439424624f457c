// A raid's lobby. Its players hit a boss, and once a second a timer shows them the damage so far.
import { define, read, write } from "tagalong";

const round = 1000;

define("raidlobby", {
  consistency: "strict",
  methods: {
    hit: write("any", (call) => {
      if (call.add("hits this round", 1) === 1) call.after("show", round, "show", { due: Date.now() + round });
      return { total: call.add("total", 1) };
    }),
    show: write("none", (call, { due }: { due: number }) => {
      call.delete("hits this round");
      call.put("shown", { total: call.count("total"), due });
    }),
    look: read("any", (call) => call.get("shown") ?? { total: 0 }),
    get: read("any", (call) => ({ total: call.count("total") })),
  },
});
