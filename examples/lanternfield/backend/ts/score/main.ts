// A team's points, and its best members.
import { define, Refusal, read, write } from "tagalong";
import * as z from "zod";

const Member = z.object({ member: z.string().default("") });
const Points = Member.extend({ n: z.int() });

export default define("score", {
  consistency: "bounded",
  methods: {
    // Believes a player about its own points, within bounds, and about its team.
    add: write("any", Points, (call, { member, n }) => {
      const { kind, id } = call.caller;
      if (kind === "player" && (n < 0 || n > 100)) throw new Refusal("a player scores from 0 to 100 at a time");
      call.add(`points/${kind === "player" ? id : member}`, n);
      return { total: call.add("total", n) };
    }),
    get: read("any", (call) => ({
      total: call.count("total"),
      top: call.top("points/", 20).map(([key, n]) => ({ member: key.slice("points/".length), n })),
    })),
    // Gives 1 for the best member, and 0 for one who has never scored.
    rank: read("any", Member, (call, { member }) => ({ rank: call.rank("points/", `points/${member}`) })),
  },
});
