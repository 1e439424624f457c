// A team's points, and its best members.
import { define, read, write } from "tagalong";

type Points = { member: string; n: number };

define("score", {
  consistency: "bounded",
  methods: {
    add: write("any", (call, { member, n }: Points) => {
      call.add(`points/${member}`, n);
      return { total: call.add("total", n) };
    }),
    get: read("any", (call) => ({
      total: call.count("total"),
      top: call.top("points/", 20).map(([key, n]) => ({ member: key.slice("points/".length), n })),
    })),
    // Gives 1 for the best member, and 0 for one who has never scored.
    rank: read("any", (call, { member }: Points) => ({ rank: call.rank("points/", `points/${member}`) })),
  },
});
