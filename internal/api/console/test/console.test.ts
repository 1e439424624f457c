import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { useBrowser } from "../../../tools/webtest/browser.js";
import { useCluster } from "../../../tools/webtest/cluster.js";

const cluster = useCluster();
const open = useBrowser();

const openConsole = () => open(`${cluster.url}/console/#token=${cluster.token}`);
const textOf = (page: Page, selector: string) => expect.poll(() => page.locator(selector).innerText());

async function inspect(page: Page, query: string) {
  await page.getByLabel("Group or node").fill(query);
  await page.getByRole("button", { name: "Inspect" }).click();
}

async function timeFrames() {
  const gaps = [];
  while (gaps.length < 300) {
    const before = performance.now();
    await new Promise(requestAnimationFrame);
    gaps.push(Math.round(performance.now() - before));
  }
  gaps.sort((a, b) => a - b);
  return { median: gaps[150], p99: gaps[296] };
}

test("it shows nothing without the admin token, and keeps the token out of the address", async () => {
  const page = await open(`${cluster.url}/console/`);
  for (const [token, cause] of [
    ["wrong", "not the admin token"],
    [await cluster.tokenFor("ann"), "needs the admin token"],
    ["tökèn", "ASCII"],
  ] as const) {
    await page.getByLabel("Admin token").fill(token);
    await page.keyboard.press("Enter");
    await textOf(page, "#login-error").toContain(cause);
    expect(await page.locator("#console").isVisible()).toBe(false);
  }
  await page.goto(`${cluster.url}/console/#token=${cluster.token}`);
  await textOf(page, "#nodes-up").toBe("15 of 15");
  expect(page.url()).toBe(`${cluster.url}/console/`);
  await page.getByRole("button", { name: "Log out" }).click();
  await page.reload();
  await page.getByLabel("Admin token").waitFor();
});

test("a move leads to its group, whose name and state stay text", async () => {
  const name = `<img src=x onerror="alert(1)">/&amp; 🏮?#`;
  const path = `kv/${encodeURIComponent(name)}`;
  const page = await openConsole();
  await cluster.admin("POST", `call/${path}/put`, { key: "<b>", value: "<script>alert(2)</script>" });
  await cluster.admin("POST", `groups/${path}/move`, { to: "n-e07" });

  await page
    .locator("#moves")
    .getByRole("button", { name: `kv/${name}` })
    .first()
    .click();
  await textOf(page, "#detail-name").toBe(`kv/${name}`);
  await textOf(page, "#facts").toMatch(/strict.*Replicas.*→ n-e07.*an operator/s);
  await page.getByLabel("Read method").selectOption("dump");
  await page.getByRole("button", { name: "Read", exact: true }).click();
  await textOf(page, "#result").toContain("alert(2)");
  expect(await page.locator("aside img, aside script, aside b").count()).toBe(0);
  await textOf(page, "#on-time").toMatch(/^[\d.]+%$/);
});

test("looking for an absent group creates nothing", async () => {
  const page = await openConsole();
  await inspect(page, "kv/nobody");
  await page.locator("#facts .bad").waitFor();
  expect(await page.locator("#read").isVisible()).toBe(false);
  await expect(cluster.ownerOf("kv/nobody")).rejects.toThrow("not_found");
});

test("faults come and go, the console's own node's included", async () => {
  const own = cluster.nodes.find(({ kind, name }) => kind === "regional" && name !== "n-r1")?.name ?? "";
  const page = await open(`${cluster.node(own).url}/console/#token=${cluster.token}`);
  await cluster.run("fault", "kill", "n-e03");
  await page.getByRole("button", { name: "n-e03 silent" }).click();
  await textOf(page, "#facts").toMatch(/silent.*edge in north/s);
  await cluster.run("fault", "kill", "n-e04"); // with the pointer and the focus still on a name
  await textOf(page, "#faults").toContain("n-e04 silent");
  await textOf(page, "#faults :focus").toBe("n-e03 silent");
  await cluster.run("fault", "kill", own);
  await textOf(page, "#link").toContain("not answering");
  await textOf(page, "#faults").toMatch(/^Unknown/);
  expect(await page.getByRole("link", { name: "n-r1" }).getAttribute("href")).toBe(
    `${cluster.node("n-r1").url}/console/`,
  );
  await cluster.run("fault", "start", own, "n-e03", "n-e04");
  await textOf(page, "#faults").toBe("Every node is up.");
  await textOf(page, "#link").toBe("Live");
});

test("a node that is cut off says so, and offers the others", async () => {
  const page = await open(`${cluster.node("n-r2").url}/console/#token=${cluster.token}`);
  await textOf(page, "#link").toBe("Live");
  await cluster.run("fault", "partition", "n-r2");
  await textOf(page, "#link").toContain("cut off");
  expect(await page.locator("#nodes-up").innerText()).toBe("unknown");
  expect(await page.locator("#faults a").allInnerTexts()).toEqual(["n-r1", "n-r3"]);
  await cluster.run("fault", "heal");
  await textOf(page, "#nodes-up").toBe("15 of 15");
});

test("it lists a player's failed calls as text, and finds a pasted name", async () => {
  await expect(cluster.admin("POST", "call/kv/zoe/%3Cb%3E", {})).rejects.toThrow("not_found");
  const page = await openConsole();
  await page.getByLabel("Player").fill(" zoe ");
  await page.getByRole("button", { name: "List" }).click();
  await textOf(page, "#logged-calls").toMatch(/kv\/zoe <b>.*failed.*has no method/s);
  await cluster.admin("POST", "call/kv/pasted/put", { key: "k", value: "v" });
  await inspect(page, " kv/pasted ");
  await textOf(page, "#facts").toContain("strict");
});

test("it draws 1,240 nodes on a canvas, and each can be pointed at", async () => {
  const nodes = Array.from({ length: 1240 }, (_, i) => {
    const [metro, turn, reach] = [i % 3, i * 2.4, Math.sqrt(i / 1240) * 0.13];
    const place = {
      metro: `m${metro}`,
      domain: "d",
      lat: 48 + 2 * metro + reach * Math.sin(turn),
      lon: reach * Math.cos(turn),
    };
    const load = { owned: i, seats: i, calls_per_s: i, moves_per_s: 1, cpu: 1, rss_bytes: 1 };
    return {
      name: `node${i}`,
      kind: i < 1200 ? "edge" : "regional",
      standing: "active",
      state: "up",
      ...place,
      ...load,
    };
  });
  const page = await open("about:blank");
  await page.route("**/v1/overview*", (route) => {
    const time = new Date();
    const moves = Array.from({ length: 200 }, (_, i) => {
      return {
        group: { function: "f", group: `g${i}` },
        at: time,
        from: `node${6 * i}`,
        to: `node${6 * i + 39}`,
        reason: "late",
      };
    });
    return route.fulfill({ json: { time, budget_ms: 18, nodes, seconds: [], moves } });
  });
  await page.goto(`${cluster.url}/console/#token=${cluster.token}`);
  await textOf(page, "#nodes-up").toBe("1,240 of 1,240");
  expect(await page.locator("*").count()).toBeLessThan(400);
  console.info("ms between frames:", await page.evaluate(timeFrames));
  await page.getByRole("button", { name: "m1" }).click();
  await page.locator("#traffic").click();
  await textOf(page, "#facts").toContain("edge in m1");
});

/** Opens the console on made-up overviews of one node, each asked for when the page polls. */
async function openOn(next: () => { time: Date; moves_per_s: number } | undefined): Promise<Page> {
  const page = await open("about:blank");
  await page.route("**/v1/overview*", async (route) => {
    const report = next();
    const place = { name: "only", kind: "regional", standing: "active", state: "up", metro: "m", lat: 0, lon: 0 };
    const nodes = [{ ...place, owned: 0, seats: 0, calls_per_s: 0, moves_per_s: report?.moves_per_s }];
    if (report) await route.fulfill({ json: { time: report.time, budget_ms: 18, nodes, seconds: [], moves: [] } });
  });
  await page.goto(`${cluster.url}/console/#token=${cluster.token}`);
  return page;
}

test("it says that its figures are old while it still waits for an answer", async () => {
  let paused = false;
  const page = await openOn(() => (paused ? undefined : { time: new Date(), moves_per_s: 0 }));
  await textOf(page, "#link").toBe("Live");
  paused = true;
  await textOf(page, "#link").toContain("not answering");
  expect(await page.locator("#link").innerText()).toContain("no answer in 2 s");
  expect(await page.locator("#nodes-up, #faults").allInnerTexts()).toEqual([
    "unknown",
    expect.stringMatching(/^Unknown/),
  ]);
});

test("moves that are over a minute old leave the rate", async () => {
  let report = { time: new Date(), moves_per_s: 10 };
  const page = await openOn(() => report);
  await textOf(page, "#move-rate").toBe("600");
  report = { time: new Date(Date.now() + 120_000), moves_per_s: 0 };
  await textOf(page, "#move-rate").not.toBe("600");
  expect(await page.locator("#move-rate").innerText()).toBe("0");
});

test("reading a group leaves it where it is", async () => {
  await cluster.admin("POST", "call/kv/resting/put", { key: "k", value: "v" });
  await cluster.admin("POST", "groups/kv/resting/move", { to: "n-e07" });
  const page = await openConsole();
  await inspect(page, "kv/resting");
  await page.getByLabel("Read method").selectOption("dump");
  const [request] = await Promise.all([
    page.waitForRequest("**/v1/call/**"),
    page.getByRole("button", { name: "Read", exact: true }).click(),
  ]);
  await textOf(page, "#result").toContain('"v"');
  expect([request.headers()["tagalong-bulk"], await cluster.ownerOf("kv/resting")]).toEqual(["1", "n-e07"]);
});
