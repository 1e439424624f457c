// One trade between two inventories. It collects each side's stake in turn, and then hands them on, or back.
import { type Call, define, Refusal, read, write } from "tagalong";

type Stake = { player: string; item: string; n: number };
type State = "offered" | "collecting" | "paying" | "done" | "refused" | "lapsed";
type Trade = { give: Stake; want: Stake; state: State };

function load(call: Call): Trade {
  const trade = call.get<Trade>("trade");
  if (!trade) throw new Refusal("there is no such offer");
  return trade;
}

function enter(call: Call, { give, want }: Trade, state: State): Trade {
  call.put("trade", { give, want, state });
  return { give, want, state };
}

/** Sends to the inventory that is deployed beside this function. */
function tell(call: Call, player: string, method: string, stake: Stake) {
  call.send(call.function.replace(/trade$/, "inventory"), player, method, stake);
}

const speaksFor = (call: Call, player: string) => call.caller.kind !== "player" || call.caller.id === player;
const whole = ({ n }: Stake) => Number.isInteger(n) && n >= 1;

define("trade", {
  consistency: "strict",
  lifespanMs: 3_600_000,
  methods: {
    offer: write("any", (call, trade: Trade) => {
      if (call.get("trade") || !speaksFor(call, trade.give.player) || !whole(trade.give) || !whole(trade.want)) {
        throw new Refusal("that can't be offered");
      }
      call.after("lapse", 300_000, "lapse");
      return enter(call, trade, "offered");
    }),
    accept: write("any", (call) => {
      const trade = load(call);
      if (trade.state !== "offered" || !speaksFor(call, trade.want.player)) throw new Refusal("there is no such offer");
      tell(call, trade.give.player, "escrow", trade.give);
      return enter(call, trade, "collecting");
    }),
    staked: write("none", (call, { ok }: { ok: boolean }) => {
      const trade = load(call);
      if (trade.state === "collecting" && ok) {
        tell(call, trade.want.player, "escrow", trade.want);
        return enter(call, trade, "paying");
      }
      if (trade.state === "paying") {
        tell(call, ok ? trade.want.player : trade.give.player, "grant", trade.give);
        if (ok) tell(call, trade.give.player, "grant", trade.want);
      }
      return enter(call, trade, ok ? "done" : "refused");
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
