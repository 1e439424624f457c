import { fileURLToPath } from "node:url";
import type { Page } from "playwright-core";
import { beforeAll, expect, test } from "vitest";
import { useBrowser, useSite } from "../../../internal/tools/webtest/browser.js";
import { useCluster } from "../../../internal/tools/webtest/cluster.js";

const root = fileURLToPath(new URL("..", import.meta.url));
const cluster = useCluster();
const open = useBrowser();
const site = useSite(root);

beforeAll(async () => {
  process.env.TAGALONG_DIR = cluster.dir;
  for (const name of ["chat", "field", "inventory", "mailbox", "score"])
    await cluster.run("deploy", `${root}functions/${name}`);
  await cluster.run("deploy", `${root}functions/board`, "--all");
});

const join = async (player: string, team: string) => play(await open(site()), player, team);

async function play(page: Page, player: string, team: string): Promise<Page> {
  await page.getByLabel("Name").fill(player);
  await page.getByLabel("Team").selectOption(team);
  await page.getByRole("button", { name: "Play" }).click();
  return page;
}

/** Reads a panel's figures by their labels. */
async function figures(page: Page, panel: string): Promise<Record<string, number>> {
  const rows = await page.locator(`#${panel} li`).allInnerTexts();
  return Object.fromEntries(rows.map((row) => row.split("\n")).map(([label, n]) => [label, Number(n)]));
}

const total = (counts: Record<string, number>) => Object.values(counts).reduce((a, b) => a + b, 0);

async function gather(page: Page): Promise<void> {
  const held = async () => total(await figures(page, "satchel"));
  await page.getByText("You are on").waitFor();
  const before = await held();
  await expect.poll(() => page.keyboard.press("l").then(held)).toBeGreaterThan(before);
}

test("a bad name is refused with its cause", async () => {
  const page = await join("a/b", "moths");
  await expect.poll(() => page.locator("#news").innerText()).toContain('no "/"');
});

test("neighbours see each other and trade", async () => {
  const name = "<i>Ann & 🏮";
  const grant = (player: string, item: string) =>
    cluster.admin("POST", `call/inventory/${encodeURIComponent(player)}/grant`, { item, n: 100 });
  await Promise.all([grant(name, "jade"), grant("bob", "rose")]);
  const [ann, bob] = await Promise.all([join(name, "moths"), join("bob", "moths")]);

  await ann.getByLabel("Neighbours").selectOption("bob");
  await ann.getByLabel("Give one").selectOption("jade");
  await ann.getByLabel("Get one").selectOption("rose");
  await ann.getByRole("button", { name: "Offer" }).dblclick({ delay: 50 });
  await ann.getByText("You offer bob").waitFor();
  await ann.reload();
  await ann.getByRole("button", { name: "Play" }).click(); // the name is remembered
  await ann.getByText("You offer bob").waitFor();
  await bob.getByText(`${name} offers 1 jade for 1 rose`).getByRole("button", { name: "Accept" }).click();

  await ann.getByText("The trade of your jade for bob's rose is done").waitFor({ state: "attached" });
  await expect.poll(() => figures(ann, "satchel")).toEqual({ amber: 0, jade: 99, rose: 1 });
  await expect.poll(() => figures(bob, "satchel")).toEqual({ amber: 0, jade: 1, rose: 99 });
  await expect.poll(() => ann.locator("#trades li").count()).toBe(0);
});

test("each press makes one offer, and each offer is there after a reload", async () => {
  await cluster.admin("POST", "call/inventory/eve/grant", { item: "amber", n: 100 });
  const [eve, fay] = await Promise.all([join("eve", "moths"), join("fay", "moths")]);
  const offers = (page: Page) => expect.poll(() => page.locator("#trades li").count());
  const button = eve.getByRole("button", { name: "Offer" });
  await eve.getByLabel("Neighbours").selectOption("fay");
  await button.focus();
  await eve.keyboard.down("Enter");
  await offers(eve).toBe(1);
  await eve.waitForTimeout(700); // longer than a double press, as a key's first repeat may be
  await eve.keyboard.down("Enter");
  await eve.keyboard.up("Enter");
  await eve.waitForTimeout(700);
  await button.evaluate((element: HTMLElement) => [element.click(), element.click()]);
  // This write follows the page's others.
  await eve.getByLabel("Get one").selectOption("rose");
  await button.click();
  await eve.getByText("for 1 rose").waitFor();
  expect(await cluster.admin("POST", "call/mailbox/eve/list", {})).toHaveLength(3);
  await fay.reload();
  await offers(await play(fay, "fay", "moths")).toBe(3);
});

test("a team chats, and its lines stay text", async () => {
  const [kim, lou] = await Promise.all([join("kim", "fireflies"), join("lou", "fireflies")]);
  for (const text of ["<b>rally</b>", "at the bridge"]) {
    await kim.getByLabel("Say").click();
    await kim.keyboard.type(text);
    await kim.keyboard.press("Enter");
  }
  const lines = ["kim: <b>rally</b>", "kim: at the bridge"];
  await expect.poll(() => lou.locator("#chat li").allInnerTexts()).toEqual(lines);
  expect(await kim.locator("#ride").getAttribute("aria-pressed")).toBe("false");
});

test("a team sees who is online, until a page has been closed for the grace", async () => {
  const [max, ned] = await Promise.all([join("max", "fireflies"), join("ned", "fireflies")]);
  const online = () => max.locator("#online").innerText();
  await expect.poll(online).toContain("max, ned");
  await ned.close();
  await expect.poll(online, { timeout: 60_000 }).not.toContain("ned");
});

test("many offers can be scrolled to, and the keys steer after a click on a neighbour", async () => {
  await cluster.admin("POST", "call/inventory/ida/grant", { item: "jade", n: 100 });
  const [, jo] = await Promise.all([join("ida", "moths"), join("jo", "moths")]);
  await jo.setViewportSize({ width: 1280, height: 720 });
  for (let i = 0; i < 8; i++)
    await cluster.admin("POST", "call/mailbox/ida/offer", { trade: `ida-${i}`, to: "jo", give: "jade", want: "rose" });
  await expect.poll(() => jo.locator("#trades li").count()).toBe(8);
  await jo.locator("#left").hover();
  await jo.mouse.wheel(0, 2000);
  await expect.poll(async () => (await jo.locator("#trades button").last().boundingBox())?.y).toBeLessThan(700);

  const whereabouts = async () => {
    type Nearby = { players: { player: string }[] };
    const { players } = await cluster.admin<Nearby>("POST", "call/presence/lanternfield%2F0,0/nearby", {});
    return players.find(({ player }) => player === "jo");
  };
  await expect.poll(whereabouts).toBeDefined();
  const before = await whereabouts();
  await jo.getByRole("option", { name: "ida", exact: true }).click();
  await jo.keyboard.down("ArrowDown");
  await expect.poll(whereabouts).not.toEqual(before);
  expect(await jo.getByLabel("Neighbours").inputValue()).toBe("ida");
});

test("a new offer is listed after many that have failed", async () => {
  const offer = (from: string) =>
    cluster.admin("POST", `call/mailbox/${from}/offer`, { trade: `of-${from}`, to: "gus", give: "jade", want: "rose" });
  const listed = () => cluster.admin("POST", "call/mailbox/gus/list", {});
  await Promise.all(Array.from({ length: 64 }, (_, i) => offer(`a${i}`)));
  await expect.poll(async () => Object.keys((await listed()) as object).length).toBeGreaterThanOrEqual(16);
  await offer("zed");
  await expect.poll(listed).toContainEqual({ trade: "of-zed" });
});

test("the satchel is born at the player's mast, and a phone shows every control", async () => {
  const page = await join("di", "moths");
  await expect.poll(() => page.locator("#network").innerText()).toMatch(/You are on (\S+)\.\nYour satchel is on \1,/);
  expect(await cluster.admin("GET", "groups/inventory/di")).toMatchObject({ moves: 0 });
  for (const [width, height] of [
    [360, 640],
    [640, 360],
  ] as const) {
    await page.setViewportSize({ width, height });
    for (const control of await page.locator("main button, #metro").all()) {
      await control.click({ trial: true }); // fails if something covers it
      const box = await control.boundingBox();
      expect(box && box.x >= 0 && box.x + box.width <= width && box.y + box.height <= height).toBe(true);
    }
  }
});

test("a player gathers, rides to another cell, and gathers on when its mast dies", async () => {
  const page = await join("cy", "fireflies");
  const entry = async () => (await page.getByText("You are on").innerText()).match(/You are on (\S+)\./)?.[1];
  await gather(page);
  const first = await entry();

  await page.locator("#metro").click({ position: { x: 40, y: 110 } });
  await expect.poll(entry).not.toBe(first);
  await gather(page);

  await cluster.run("fault", "kill", (await entry()) ?? "");
  await gather(page);
  const unscored = async () => total(await figures(page, "satchel")) - ((await figures(page, "scores")).fireflies ?? 0);
  await expect.poll(unscored).toBe(0);
  const ranked = async () => Object.entries(await figures(page, "city")).find(([row]) => row.endsWith(". cy"))?.[1];
  await expect.poll(async () => total(await figures(page, "satchel")) - ((await ranked()) ?? 0)).toBe(0);
});

test("a player is told in plain words that no node answers", async () => {
  const page = await join("hal", "moths");
  await page.getByText("You are on").waitFor();
  const all = cluster.nodes.map(({ name }) => name);
  await cluster.run("fault", "kill", ...all);
  await page.getByText("Your satchel is out of reach").waitFor();
  await page.keyboard.press("l");
  await expect.poll(() => page.locator("#news").innerText()).toBe("The network is not answering");
});
