import { fileURLToPath } from "node:url";
import { expect, test } from "vitest";
import { useBrowser, useSite } from "../../../internal/tools/webtest/browser.js";
import { useCluster } from "../../../internal/tools/webtest/cluster.js";

declare const tagalong: typeof import("@tagalong/client");

const cluster = useCluster();
const open = useBrowser();
const site = useSite(fileURLToPath(new URL("page", import.meta.url)));

async function playerAt(player: string, node: string) {
  const page = await open(site());
  await page.exposeFunction("logIn", () => cluster.tokenFor(player, 5));
  const client = await page.evaluateHandle(
    ({ url, position }) => {
      const logIn = Reflect.get(globalThis, "logIn");
      return tagalong.Client.connect({ urls: [url], position, token: () => logIn() });
    },
    { url: cluster.url, position: cluster.node(node) },
  );
  await expect.poll(() => client.evaluate((client) => client.entry)).toBe(node);
  return client;
}

test("a page on another origin calls, and gets typed errors and 64-bit integers", async () => {
  const client = await playerAt("ann", "n-e01");
  const outcome = await client.evaluate(async (client) => {
    const patient = { timeoutMs: 60_000 };
    const { value, consistency } = await client.group("score", "big").call("add", { n: 2n ** 62n + 1n }, patient);
    const error = await client
      .group("inventory", "bob")
      .call("list", {}, patient)
      .catch((error) => error);
    return { value, consistency, typed: error instanceof tagalong.TagalongError, code: error.code };
  });
  expect(outcome).toEqual({ value: { total: 2n ** 62n + 1n }, consistency: "bounded", typed: true, code: "forbidden" });
});

test("a page's calls and watch go on while it travels and its entry dies", async () => {
  const client = await playerAt("bob", "n-e01");
  const game = await client.evaluateHandle((client) => {
    const score = client.group("score", "red");
    const game = { added: 0, watched: -1, going: true, over: Promise.resolve() };
    game.over = (async () => {
      for (; game.going; game.added++) await score.call("add", { n: 1 }, { timeoutMs: 60_000 });
    })();
    void (async () => {
      for await (const { value } of score.watch<{ total: number }>("get")) game.watched = value.total;
    })();
    return game;
  });
  const watched = () => game.evaluate((game) => game.watched);
  const progress = async () => expect.poll(watched).toBeGreaterThan((await game.evaluate((game) => game.added)) + 20);

  await progress();
  await client.evaluate((client, to) => client.moveTo(to), cluster.node("n-e12"));
  await expect.poll(() => client.evaluate((client) => client.entry)).toBe("n-e12");
  await progress();
  await cluster.run("fault", "kill", "n-e12");
  await progress();

  const added = await game.evaluate(async (game) => {
    game.going = false;
    await game.over;
    return game.added;
  });
  await expect.poll(watched).toBe(added);
});
