// Who is where in one tile of the map.
import { type Call, define, Refusal, read, write } from "tagalong";

type Position = { player: string; lat: number; lon: number };

/** Lets a player speak only for itself. */
const who = (call: Call, player: string) => (call.caller.kind === "player" ? call.caller.id : player);

/** Types check nothing at run time, and one stored position that is no place would fail everyone's `around`. */
const within = (degrees: unknown, most: number) => typeof degrees === "number" && Math.abs(degrees) <= most;

const metresPerDegree = 111_195;

define("presence", {
  consistency: "causal",
  localKeys: "player/",
  methods: {
    update: write("any", (call, { player: claimed, lat, lon }: Position) => {
      if (!within(lat, 90) || !within(lon, 180)) throw new Refusal("lat and lon must be a place, in degrees");
      const player = who(call, claimed);
      call.put(`player/${player}`, { player, lat, lon }, 600_000);
    }),
    leave: write("any", (call, { player }: Position) => call.delete(`player/${who(call, player)}`)),
    // Gives the nearest 50 within 200 m, nearest first.
    around: read("any", (call, here: Position) => ({
      players: call.near<Position>("player/", here, 200, 50).map(([, p]) => p),
    })),
    // Gives all within 200 m. It decodes every position, so its cost grows with the crowd: don't copy it.
    everyone: read("any", (call, here: Position) => {
      const squeeze = Math.cos((here.lat * Math.PI) / 180);
      const players: Position[] = [];
      for (const [, p] of call.scan<Position>("player/")) {
        if (Math.hypot(p.lat - here.lat, (p.lon - here.lon) * squeeze) * metresPerDegree <= 200) players.push(p);
      }
      return { players };
    }),
    nearby: read("any", (call, { limit }: { limit: number }) => ({
      players: [...call.scan<Position>("player/", { limit })].map(([, p]) => p),
    })),
  },
});
