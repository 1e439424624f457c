// A boss that a crowd hits and watches.
import { define, Refusal, read, write } from "tagalong";

type Damage = { player: string; n: number };

const fullHealth = 1_000_000_000;

define("boss", {
  consistency: "strict",
  methods: {
    hit: write("any", (call, { player, n }: Damage) => {
      if (!(n >= 1 && n <= 100)) throw new Refusal("a hit does from 1 to 100");
      call.add(`by/${call.caller.kind === "player" ? call.caller.id : player}`, n);
      return { health: fullHealth - call.add("damage", n) };
    }),
    state: read("any", (call) => ({
      health: fullHealth - call.count("damage"),
      top: call.top("by/", 5).map(([key, n]) => ({ player: key.slice("by/".length), n })),
    })),
  },
});
