import { execFile } from "node:child_process";
import { cpSync, existsSync, mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { pathToFileURL } from "node:url";
import { promisify } from "node:util";
import { expect, onTestFinished, test } from "vitest";
import { useCluster } from "../../../internal/tools/webtest/cluster.js";

const cluster = useCluster("near-0");
const run = async (cwd: string, program: string, ...args: string[]) =>
  (await promisify(execFile)(program, args, { cwd })).stdout;

test("the root's package says what the client's own does", () => {
  const [root, own] = ["package.json", "clients/typescript/package.json"].map((file) => {
    const { name, version, engines, dependencies } = JSON.parse(readFileSync(file, "utf8"));
    return { name, version, engines, dependencies };
  });
  expect(root).toEqual(own);
});

test("npm installs a working client from a git URL", async () => {
  const scratch = mkdtempSync(join(tmpdir(), "tagalong-install-"));
  onTestFinished(() => rmSync(scratch, { recursive: true }));
  // A repository of the files as they are now, committed or not.
  const [repository, game] = [join(scratch, "repository"), join(scratch, "game")];
  const files = await run(".", "git", "ls-files", "-zco", "--exclude-standard");
  for (const file of files.split("\0").filter(existsSync)) cpSync(file, join(repository, file));
  await run(repository, "git", "init");
  await run(repository, "git", "add", ".");
  await run(repository, "git", "-c", "user.name=test", "-c", "user.email=test@example.com", "commit", "-qm", "all");

  mkdirSync(game);
  writeFileSync(join(game, "package.json"), "{}");
  await run(game, "npm", "install", "--no-audit", "--no-fund", `git+${pathToFileURL(repository)}`);
  const script = `import { Client } from "@tagalong/client";
    const client = await Client.connect({ urls: ["${cluster.url}"], token: "${cluster.token}" });
    console.log((await client.group("kv", "g").call("add", { key: "k", n: 3 }, { timeoutMs: 60000 })).value.count);
    await client.close();`;
  expect(await run(game, process.execPath, "--input-type=module", "-e", script)).toBe("3\n");
  expect(existsSync(join(game, "node_modules/@tagalong/client/clients/typescript/dist/index.d.ts"))).toBe(true);
});
