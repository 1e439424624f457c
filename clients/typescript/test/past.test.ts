import { expect, test } from "vitest";
import { Past } from "../src/past.js";

test("a local write's session follows it back to a site that held it before", () => {
  const past = new Past({} as never, {} as never);
  const [a, b] = [{ silent: new Set() }, { silent: new Set() }];
  const answerAt = (connection: object, session: string) => {
    const [request, answer] = [
      { id: "write", session: past.session },
      { consistency: "causal", saved: "local", session },
    ];
    past.absorb(request as never, answer as never, {} as never, connection as never);
    return past.session;
  };
  expect([answerAt(a, "a1"), answerAt(a, "a2"), answerAt(b, "b1"), answerAt(a, "a3")]).toEqual([
    "a1",
    "a1",
    "b1",
    "a3",
  ]);
});
