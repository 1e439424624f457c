// Who is where in one tile of the map.
import { type Call, define, read, write } from "tagalong";
import * as z from "zod";

// One stored position that is no place would fail everyone's `around`.
const Place = z.object({ lat: z.number().min(-90).max(90), lon: z.number().min(-180).max(180) });
const Player = z.object({ player: z.string().default("") });
const Position = Place.extend(Player.shape);
type Position = z.output<typeof Position>;

/** Lets a player speak only for itself. */
const who = (call: Call, player: string) => (call.caller.kind === "player" ? call.caller.id : player);

const metresPerDegree = 111_195;

export default define("presence", {
  consistency: "causal",
  localKeys: "player/",
  methods: {
    update: write("any", Position, (call, { player: claimed, lat, lon }) => {
      const player = who(call, claimed);
      call.put(`player/${player}`, { player, lat, lon }, 600_000);
    }),
    leave: write("any", Player, (call, { player }) => call.delete(`player/${who(call, player)}`)),
    // Gives the nearest 50 within 200 m, nearest first.
    around: read("any", Place, (call, here) => ({
      players: call.near<Position>("player/", here, 200, 50).map(([, p]) => p),
    })),
    // Gives all within 200 m. It decodes every position, so its cost grows with the crowd: don't copy it.
    everyone: read("any", Place, (call, here) => {
      const squeeze = Math.cos((here.lat * Math.PI) / 180);
      const players: Position[] = [];
      for (const [, p] of call.scan<Position>("player/")) {
        if (Math.hypot(p.lat - here.lat, (p.lon - here.lon) * squeeze) * metresPerDegree <= 200) players.push(p);
      }
      return { players };
    }),
    nearby: read("any", z.object({ limit: z.int().optional() }), (call, { limit }) => ({
      players: [...call.scan<Position>("player/", { limit })].map(([, p]) => p),
    })),
  },
});
