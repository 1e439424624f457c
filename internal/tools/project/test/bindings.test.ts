// clients/csharp compiles and runs the bindings. These are the command's refusals, and the types that JSON changes.
import { execFile } from "node:child_process";
import { existsSync, mkdtempSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { promisify } from "node:util";
import { expect, onTestFinished, test } from "vitest";

const define = (name: string, methods: string) => `define(${name}, { consistency: "strict", methods: ${methods} })`;
const good = `export default ${define('"f"', '{ get: read("any", () => 1) }')}`;

function bind(source: string, flags: string[] = [], bare = false) {
  const dir = mkdtempSync(join(tmpdir(), "tagalong-bindings-"));
  onTestFinished(() => rmSync(dir, { recursive: true }));
  if (!bare) symlinkSync(resolve("node_modules"), join(dir, "node_modules"));
  const paths = { tagalong: [resolve("internal/sandbox/quickjs/tagalong.ts")] };
  writeFileSync(join(dir, "tsconfig.json"), JSON.stringify({ compilerOptions: { paths } }));
  writeFileSync(join(dir, "main.ts"), `import { define, read } from "tagalong";\n${source}`);
  const file = join(dir, "F.cs");
  const run = promisify(execFile)(process.env.TAGALONG as string, ["bindings", dir, "--csharp", file, ...flags]);
  return { run, file };
}

test.each([
  { complaint: "exports no function", source: define('"f"', "{}") },
  { complaint: "main.ts(2,7): error", source: `const n: string = 1; ${good}` },
  { complaint: "name must be a literal", source: `export default ${define("String(1)", "{}")}` },
  { complaint: "can't list the methods", source: `export default ${define('"f"', "Object.fromEntries([])")}` },
  { complaint: "can't name a C# namespace", source: good, flags: ["--namespace", "a b"] },
  { complaint: "needs TypeScript 7.1", source: good, bare: true },
])("the command says $complaint, and writes nothing", async ({ complaint, source, flags, bare }) => {
  const { run, file } = bind(source, flags, bare);
  await expect(run).rejects.toMatchObject({ stderr: expect.stringContaining(complaint) });
  expect(existsSync(file)).toBe(false);
});

test.each([
  { type: "{ id: string } & { [brand]: { item: true } }", has: "public GetResult(string @id)" },
  { type: "{ bytes: Uint8Array }", has: "Dictionary<string, double> @bytes)" },
  { type: "{ map: Map<string, number> }", has: "Nothing @map)" },
  { type: "{ set: Set<string> }", has: "Nothing @set)" },
])("a result of $type needs only the fields that are sent", async ({ type, has }) => {
  const methods = `{ get: read("any", () => ({}) as ${type}) }`;
  const { run, file } = bind(`declare const brand: unique symbol; export default ${define('"f"', methods)}`);
  await run;
  expect(readFileSync(file, "utf8")).toContain(has);
});
