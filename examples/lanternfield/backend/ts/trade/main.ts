// One trade between two inventories. It collects each side's stake in turn, and then hands them on, or back.
import { type Call, define, Refusal, type Returned, read, write } from "tagalong";
import * as z from "zod";

// These refuse now whatever could make a message fail once a stake is held.
const Name = z.string().regex(/^(\p{ASCII}{1,512}|\P{Surrogate}{1,128})$/u, "that is no name");
const Stake = z.object({ player: Name, item: Name, n: z.int().positive() });

type Stake = z.output<typeof Stake>;
type State = "offered" | "collecting" | "paying" | "done" | "refused" | "lapsed";
type Trade = { give: Stake; want: Stake; state: State };
/** The goods are the item with its level and all else, which only inventories look into. */
type Verdict = { ok: boolean; goods?: unknown };

function load(call: Call): Trade {
  const trade = call.get<Trade>("trade");
  if (!trade) throw new Refusal("there is no such offer");
  return trade;
}

function enter(call: Call, { give, want }: Omit<Trade, "state">, state: State): Trade {
  call.put("trade", { give, want, state });
  return { give, want, state };
}

/** Sends to the inventory that is deployed beside this function. */
function tell(call: Call, player: string, method: string, { item, n }: Stake, goods?: unknown) {
  call.send(call.function.replace(/trade$/, "inventory"), player, method, { item, n, goods }, { ifGone: "gone" });
}

function staked(call: Call, { ok, goods }: Verdict): Trade {
  const trade = load(call);
  if (trade.state === "collecting" && ok) {
    call.put("held", goods ?? null);
    tell(call, trade.want.player, "escrow", trade.want);
    return enter(call, trade, "paying");
  }
  if (trade.state === "paying") {
    tell(call, ok ? trade.want.player : trade.give.player, "grant", trade.give, call.get("held"));
    if (ok) tell(call, trade.give.player, "grant", trade.want, goods);
  }
  return enter(call, trade, ok ? "done" : "refused");
}

const speaksFor = (call: Call, player: string) => call.caller.kind !== "player" || call.caller.id === player;

export default define("trade", {
  consistency: "strict",
  lifespanMs: 3_600_000,
  methods: {
    offer: write("any", z.object({ give: Stake, want: Stake }), (call, trade) => {
      if (call.get("trade") || !speaksFor(call, trade.give.player)) throw new Refusal("that can't be offered");
      call.after("lapse", 300_000, "lapse");
      return enter(call, trade, "offered");
    }),
    accept: write("any", (call) => {
      const trade = load(call);
      if (trade.state !== "offered" || !speaksFor(call, trade.want.player)) throw new Refusal("there is no such offer");
      tell(call, trade.give.player, "escrow", trade.give);
      return enter(call, trade, "collecting");
    }),
    staked: write("none", staked),
    // Takes back a message to an erased player, who has no stake to give. What it was due is erased with it.
    gone: write("none", (call, { method }: Returned) => {
      if (method === "escrow") staked(call, { ok: false });
    }),
    lapse: write("none", (call) => {
      const trade = load(call);
      // While a stake is on its way, a timer keeps the trade from ending.
      if (trade.state === "collecting" || trade.state === "paying") call.after("lapse", 300_000, "lapse");
      return trade.state === "offered" ? enter(call, trade, "lapsed") : trade;
    }),
    get: read("any", load),
  },
});
