// A real PostgreSQL for a test, from Debian's package, which .ci/run installs.

import { execFileSync } from "node:child_process";
import { chmodSync, existsSync, mkdtempSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, beforeAll } from "vitest";

const debian = "/usr/lib/postgresql";
const nobody = 65534;

/** Runs a server around the tests of a file. It listens only on a socket, which $PGHOST then names. */
export function usePostgres(): void {
  let dir = "";
  const run = (program: string, ...args: string[]) => {
    const versions = existsSync(debian) ? readdirSync(debian) : [];
    const PATH = [...versions.map((version) => join(debian, version, "bin")), process.env.PATH].join(":");
    const user = process.getuid?.() === 0 ? { uid: nobody, gid: nobody } : {}; // it refuses to run as root
    const env = { PATH, PGDATA: join(dir, "data") };
    execFileSync(program, args, { ...user, env, cwd: dir, stdio: ["ignore", "ignore", "inherit"] });
  };
  beforeAll(() => {
    dir = mkdtempSync(join(tmpdir(), "postgres-"));
    chmodSync(dir, 0o777);
    run("initdb", "--username=postgres", "--auth=trust", "--encoding=UTF8", "--no-sync");
    run("pg_ctl", "start", "--log=log", `--options=-h '' -k '${dir}'`);
    Object.assign(process.env, { PGHOST: dir, PGUSER: "postgres" });
  });
  afterAll(() => {
    run("pg_ctl", "stop", "--mode=immediate");
    rmSync(dir, { recursive: true });
  });
}
