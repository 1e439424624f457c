import { define, Refusal, read, write } from "tagalong";
import * as v from "valibot";
import { z } from "zod";

const Stack = z.object({ item: z.string().min(1), n: z.int().positive().default(1) });

let checks = 0;

function inStock(item: unknown) {
  checks++;
  if (item === "sold out") throw new Refusal("that is sold out");
  return (item as string).length > 0;
}

export default define("schemas", {
  consistency: "strict",
  methods: {
    spend: write("any", Stack, (call, { item, n }) => ({ count: call.add(item, -n) })),
    stock: read("any", z.object({ stacks: z.array(Stack) }), (_, { stacks }) => stacks.length),
    valibot: read("any", v.object({ at: v.array(v.object({ lat: v.number() })) }), (_, { at }) => at.length),
    day: read("any", z.iso.datetime().transform(Date.parse), (_, ms) => new Date(ms + 86_400_000)),
    link: read("any", z.object({ to: z.url() }), (_, { to }) => to),
    throws: read("any", z.object({ item: z.any().refine(inStock) }), () => checks),
    async: read(
      "any",
      z.string().refine(async (name) => name !== "taken", "that name is taken"),
      (_, name) => name,
    ),
    never: read(
      "any",
      z.string().refine(() => new Promise(() => {})),
      () => {},
    ),
    crash: read("any", (_, { deep }: { deep?: { er: number } }) => (deep as { er: number }).er),
  },
});
