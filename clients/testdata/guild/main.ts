// A function with each kind of type, for the tests of typed clients.
import { type Call, define, read, write } from "tagalong";
import * as z from "zod";

const Member = z.object({
  name: z.string().min(1).brand("name"),
  rank: z.enum(["chief", "member"]).default("member"),
  level: z.int().positive().optional(),
  motto: z.string().nullable(),
  tags: z.array(z.string()),
  home: z.object({ lat: z.number(), lon: z.number() }).optional(),
});

interface Tree {
  name: string;
  children: Tree[];
}

type Event = { kind: "joined"; at: Date } | { kind: "left"; why: string; banned: boolean };

const members = (call: Call) =>
  Object.fromEntries([...call.scan<z.output<typeof Member>>("m/")].map(([, m]) => [m.name, m]));

export const guild = define("guild", {
  consistency: "strict",
  methods: {
    join: write("any", Member, (call, member) => {
      call.put(`m/${member.name}`, member);
      return { size: call.add("size", 1) };
    }),
    "give-points": write("any", z.tuple([z.string(), z.int()]), (call, [name, n]) => {
      call.add(`p/${name}`, n);
    }),
    members: read("any", members),
    top: read("any", z.object({ n: z.int().default(3) }), (call, { n }) => call.top("p/", n)),
    find: read("any", z.string(), (call, name) => call.get<z.output<typeof Member>>(`m/${name}`)),
    events: read("any", (): Event[] => [
      { kind: "joined", at: new Date(0) },
      { kind: "left", why: "bored", banned: false },
    ]),
    tree: read("any", (_, tree: Tree) => tree),
    next: read("none", (_, { id }: { id: bigint }) => ({ id: BigInt(id) + 1n })),
    echo: read("any", (_, anything) => anything),
    // Names that C# can't have as they are.
    class: read(
      "any",
      (_, odd: { class: number; Class: number; "2d": true; toString: string; 'a"<b>\n': string; "": 0 }) => odd,
    ),
  },
});
