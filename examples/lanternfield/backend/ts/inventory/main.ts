// A player's items, each under its own key.
import { type Call, define, Refusal, read, write } from "tagalong";
import * as z from "zod";

interface Item {
  id: string;
  count: number;
  name: string;
  kind: string;
  level: number;
  weight: number;
  bound: boolean;
  stats: { attack: number; defence: number; luck: number };
  tags: string[];
}

const Amount = z.object({ item: z.string(), n: z.int().nonnegative() });
/** Only a trade sends goods, as another inventory gave them. */
const Gift = Amount.extend({ goods: z.custom<Item>().optional() });

function material(id: string): Item {
  const stats = { attack: 0, defence: 0, luck: 0 };
  return { id, count: 0, name: id, kind: "material", level: 0, weight: 0, bound: false, stats, tags: [] };
}

const find = (call: Call, id: string) => call.get<Item>(`item/${id}`);

/** Finds where n of some goods belong. Only equal items stack, so a second kind of sword becomes "sword#2". */
function stackFor(call: Call, goods: Item, n: number): Item {
  for (let number = 2, id = goods.id; ; id = `${goods.id.split("#")[0]}#${number++}`) {
    const held = find(call, id);
    const stack = { ...goods, id, count: held?.count ?? 0 };
    if (!held || (JSON.stringify(held) === JSON.stringify(stack) && Number.isSafeInteger(held.count + n))) return stack;
  }
}

function change(call: Call, item: Item, n: number) {
  const count = item.count + n;
  if (count < 0) throw new Refusal(`not enough ${item.id}`);
  if (!Number.isSafeInteger(count)) throw new Refusal(`too many ${item.id}`);
  call.put(`item/${item.id}`, { ...item, count });
  return { count };
}

export default define("inventory", {
  consistency: "strict",
  methods: {
    stock: write("none", (call, { items }: { items: Item[] }) => {
      for (const item of items) call.put(`item/${item.id}`, item);
    }),
    // Gives more of what is held under an ID, unless it has the goods that a trade hands on.
    grant: write("none", Gift, (call, { item: id, n, goods }) =>
      change(call, goods ? stackFor(call, goods, n) : (find(call, id) ?? material(id)), n),
    ),
    spend: write("own", Amount, (call, { item: id, n }) => {
      const item = find(call, id);
      if (!item) throw new Refusal(`not enough ${id}`);
      return change(call, item, -n);
    }),
    // Hands a stake to the trade that asks for it, or tells it that there is none.
    escrow: write("none", Amount, (call, { item: id, n }) => {
      const goods = find(call, id);
      const ok = goods !== undefined && !goods.bound && goods.count >= n;
      // An empty stack goes, or a later grant would bring back its like.
      if (ok && change(call, goods, -n).count === 0) call.delete(`item/${id}`);
      const [trade = "", ...group] = call.caller.id.split("/");
      call.send(trade, group.join("/"), "staked", ok ? { ok, goods } : { ok });
    }),
    list: read("own", (call) => {
      const items: Item[] = [];
      for (const [, item] of call.scan<Item>("item/")) items.push(item);
      return { items };
    }),
  },
});
