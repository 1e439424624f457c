import { execFile } from "node:child_process";
import { once } from "node:events";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { expect, test } from "vitest";
import { useCluster } from "../../../internal/tools/webtest/cluster.js";

const root = fileURLToPath(new URL("..", import.meta.url));
const cluster = useCluster();

test("the books of a raid balance although the boss's owner is killed in the middle", async () => {
  await cluster.run("deploy", `${root}boss`);
  const raid = promisify(execFile)(process.execPath, [`${root}raid.js`, "--dir", cluster.dir, "--seconds", "3"]);
  const [gathered] = await Promise.race([once(raid.child.stdout as NodeJS.EventEmitter, "data"), raid as never]);
  const boss = gathered.match(/boss\/\S+/)[0];
  const health = async () => (await cluster.admin<{ health: number }>("POST", `call/${boss}/look`, {})).health;
  await expect.poll(health).toBeLessThan(0.8 * (await health()));
  await cluster.run("fault", "kill", await cluster.ownerOf(boss));
  expect((await raid).stdout).toContain("blows each counted once");
});
