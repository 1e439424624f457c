// A boss that a crowd hits and watches.
import { define, read, write } from "tagalong";
import * as z from "zod";

const Damage = z.object({ player: z.string().default(""), n: z.int().min(1).max(100) });

const fullHealth = 1_000_000_000;

export default define("boss", {
  consistency: "strict",
  methods: {
    hit: write("any", Damage, (call, { player, n }) => {
      call.add(`by/${call.caller.kind === "player" ? call.caller.id : player}`, n);
      return { health: fullHealth - call.add("damage", n) };
    }),
    state: read("any", (call) => ({
      health: fullHealth - call.count("damage"),
      top: call.top("by/", 5).map(([key, n]) => ({ player: key.slice("by/".length), n })),
    })),
  },
});
