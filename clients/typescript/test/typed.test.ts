// `npm run lint` compiles this, and fails if an error that is expected doesn't come.
import { Client, type Group } from "@tagalong/client";
import { expect, expectTypeOf, onTestFinished, test } from "vitest";
import { useCluster } from "../../../internal/tools/webtest/cluster.js";
import type { guild } from "../../testdata/guild/main.js";

const cluster = useCluster();

test("a function's type gives the client its methods, arguments and results", async () => {
  await cluster.run("deploy", "clients/testdata/guild");
  const client = await Client.connect({ urls: [cluster.url], token: await cluster.tokenFor("ann") });
  onTestFinished(async () => void (await client.close()));
  const red = client.group<typeof guild>("guild", "red");

  expectTypeOf<ReturnType<Client["group"]>>().toEqualTypeOf<Group>();

  const joined = await red.call("join", { name: "ann", motto: null, tags: [] }, { timeoutMs: 60_000 });
  expectTypeOf(joined.value).toEqualTypeOf<{ size: number }>();
  expect(joined.value).toEqual({ size: 1 });
  expect((await red.call("give-points", ["ann", 5])).value).toEqual({});
  for await (const { value } of red.watch("top")) {
    expectTypeOf(value).toEqualTypeOf<[string, number][]>();
    expect(value).toEqual([["p/ann", 5]]);
    break;
  }
  const [first] = (await red.call("events")).value;
  const at: string | undefined = first?.kind === "joined" ? first.at : undefined;
  expect(at).toBe("1970-01-01T00:00:00.000Z");
  // A handler that returns nothing gives an empty object.
  const name: string | undefined = (await red.call("find", "bob")).value.name;
  expect(name).toBeUndefined();

  const refusal = (detail: string) => ({ code: "function_error", detail: expect.stringContaining(detail) });
  // @ts-expect-error: there is no such method
  await expect(red.call("leave")).rejects.toMatchObject({ code: "not_found" });
  // @ts-expect-error: it needs an argument
  await expect(red.call("join")).rejects.toMatchObject(refusal("bad argument: name: "));
  // @ts-expect-error: a field is missing
  await expect(red.call("join", { name: "bob", motto: null })).rejects.toMatchObject(refusal("tags: "));
  // @ts-expect-error: a field has another type
  await expect(red.call("top", { n: "3" })).rejects.toMatchObject(refusal("n: "));
  // @ts-expect-error: that is another method's argument
  await expect(red.call("find", { n: 3 })).rejects.toMatchObject(refusal("expected string"));
  // @ts-expect-error: only a read can be watched
  await expect(red.watch("give-points", ["ann", 1]).next()).rejects.toMatchObject({ code: "bad_request" });
  // @ts-expect-error: it takes no argument
  await red.call("members", { of: "red" });
  // @ts-expect-error: the result has no such field
  expect(joined.value.count).toBeUndefined();
});
