import { execFileSync } from "node:child_process";
import { type Browser, chromium, type Page } from "playwright-core";
import { createServer } from "vite";
import { afterAll, afterEach, beforeAll, expect } from "vitest";

/** Runs Chromium ($CHROMIUM, or the one on the PATH) around the tests of a file. A test fails if its pages throw or break their policy. */
export function useBrowser(): (url: string) => Promise<Page> {
  let browser: Browser;
  const errors: string[] = [];
  beforeAll(async () => {
    const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
    browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
  });
  afterEach(async () => {
    await Promise.all(browser.contexts().map((context) => context.close()));
    expect(errors.splice(0)).toEqual([]);
  });
  afterAll(() => browser?.close());
  return async (url) => {
    const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
    page.setDefaultTimeout(90_000);
    page.on("pageerror", (error) => errors.push(error.stack ?? error.message));
    page.on("console", (message) => message.text().includes("Content Security Policy") && errors.push(message.text()));
    await page.goto(url);
    return page;
  };
}

/** Serves a folder with Vite around the tests of a file. Gives its URL. */
export function useSite(root: string): () => string {
  let url = "";
  beforeAll(async () => {
    const server = await createServer({ root, logLevel: "warn", server: { host: "127.0.0.1", port: 0, watch: null } });
    url = (await server.listen()).resolvedUrls?.local[0] ?? "";
    return () => server.close();
  });
  return () => url;
}
