// Fills a folder with a function whose files read names above their declarations, and prints what Node makes of each file.
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { pathToFileURL } from "node:url";

const [dir, count] = process.argv.slice(2);
let seed = 1;
const below = (n) => ((seed = (Math.imul(seed, 1103515245) + 12345) >>> 0), (seed >>> 8) % n);
const pick = (...all) => all[below(all.length)];

// The SDK has some of these names, and each scope may hide another's.
const names = ["log", "log2", "write", "read", "würfeln", "of", "get", "$", "𠮷"];
const decoys = [
  "seen.push(`{\n  function log() {}\n  __name(log, \"read\");\n`);",
  "seen.push(`$\{{ a: `}` }.a}{`);",
  "if (seen) /[{'\"`]/.test(seen);",
  "seen.push(seen.length / 2 / { a: 1 }.a);",
  "seen.push(new (class { [/}/.source]() { return '{' } })()['}']());",
  "/*! } */",
];
const nests = [
  "{ # }",
  "if (seen) { # }",
  "for (const _ of [1]) { # }",
  "switch (1) { case 0: break; case 1: # }",
  "try { throw 0 } catch { # }",
  "(() => { # })();",
  "(function* () { # })().next();",
  "({ method() { # } }).method();",
  "(class { static { # } });",
  "new (class extends Object { constructor() { # super(); } })();",
];

function scope(depth) {
  const own = names.filter(() => below(3) === 0);
  const uses = own.map((name) => `seen.push(${pick(name, name, `Object.freeze(${name})`, `Object.defineProperty(${name}, "name", { value: "mine" })`)}.name);`);
  const inner = depth > 0 ? [0, 1].map(() => pick(...nests).replace("#", () => scope(depth - 1))) : [];
  const declarations = own.map((name) => `${pick("", "async ")}function${pick("", "*")} ${name}() {}`);
  return [...uses, pick(...decoys), ...inner, ...declarations, ...own.map((name) => `seen.push(${name}.name);`)].join("\n");
}

const files = Array.from({ length: count }, (_, i) => {
  const [file, body] = [`${i}.${i % 3 ? "mjs" : "cjs"}`, `"use strict"; const seen = [];\n${scope(3)}\n`];
  writeFileSync(join(dir, file), body + (i % 3 ? "export { seen };" : "exports.seen = seen;"));
  return file;
});
// A module that is required is loaded late, and the bundler treats it otherwise.
const loads = files.map((file, i) => (i % 3 === 1 ? `import * as m${i} from "./${file}";` : `const m${i} = require("./${file}");`));
writeFileSync(
  join(dir, "main.js"),
  `import { define, read } from "tagalong"; ${loads.join("\n")}
  define("names", { consistency: "strict", methods: { run: read("any", (_, i) => [${files.map((_, i) => `m${i}`)}][i].seen) } });`,
);
console.log(JSON.stringify(await Promise.all(files.map(async (file) => (await import(pathToFileURL(join(dir, file)))).seen))));
