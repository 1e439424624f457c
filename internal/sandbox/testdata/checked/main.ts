// What schemas, crashes and the web's globals cost. This import bundles all of zod.
import { define, read } from "tagalong";
import { z } from "zod";

const Stack = z.object({ item: z.string().min(1).max(64), n: z.int().positive() });
const Stacks = z.object({ stacks: z.array(Stack) });

define("checked", {
  consistency: "strict",
  methods: {
    unchecked: read("any", () => {}),
    schema: read("any", Stacks, () => {}),
    byHand: read("any", (_, { stacks }: z.output<typeof Stacks>) =>
      stacks.every(({ item, n }) => typeof item === "string" && item.length > 0 && item.length <= 64 && Number.isSafeInteger(n) && n > 0),
    ),
    crash: read("any", (_, argument: any) => argument.absent.field),
    clone: read("any", (_, argument) => void structuredClone(argument)),
    url: read("any", (_, text: string) => new URL(text).host),
    encode: read("any", (_, text: string) => new TextEncoder().encode(text).length),
    recode: read("any", (_, text: string) => new TextDecoder().decode(new TextEncoder().encode(text)).length),
  },
});
