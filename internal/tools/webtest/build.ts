import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";

/** Builds the client package and, unless $TAGALONG names one, the binary that the tests run. */
export default function build(): () => void {
  const scratch = mkdtempSync(join(tmpdir(), "tagalong-web-"));
  execFileSync("npm", ["run", "--silent", "prepare", "--workspace", "@tagalong/client"], { stdio: "inherit" });
  if (!process.env.TAGALONG) {
    process.env.TAGALONG = join(scratch, "tagalong");
    execFileSync("go", ["build", "-o", process.env.TAGALONG, "./cmd/tagalong"], { stdio: "inherit" });
  }
  return () => rmSync(scratch, { recursive: true });
}
