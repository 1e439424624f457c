/** Makes up a generator that yields in the heads of its loops, and a run of requests to it. */
export function program(seed) {
  const below = (n) => ((seed = (Math.imul(seed, 1103515245) + 12345) >>> 0), (seed >>> 8) % n);
  const pick = (...all) => all[below(all.length)];
  const async = below(2) === 0;
  let last = 0;
  const fresh = () => ++last;

  const pause = () => pick(`(yield ${fresh()})`, `(yield ${fresh()})`, `[0, 1 + (yield ${fresh()})][1]`, `(yield* items(${fresh()}))`);
  function head(keys) {
    const [a, b, keyword] = [`v${fresh()}`, `v${fresh()}`, pick("const", "let", "var")];
    const declared = [`{ ${a} = ${pause()} }`, `{ [${pause()}]: ${a}, ${b} = ${pause()} }`, `[, ${a} = ${pause()}]`, `[, [${a} = ${pause()}] = items(${fresh()})]`, a];
    const assigned = [`box[${pause()}]`, `{ of: box.in = ${pause()} }`, keys ? "box.of" : `[box[${pause()}]]`];
    return below(3) ? `${keyword} ${pick(...declared)}` : pick(...assigned);
  }
  function loop(depth) {
    const kind = pick("in", "of", "of", async ? "await" : "of");
    const source = kind === "in" ? "{ a: 1, b: 2 }" : `${kind === "await" ? "asyncItems" : "items"}(${fresh()})`;
    const body = `note(${fresh()}); ${statement(depth - 1)} ${pick("", "", "continue;", "break;", `return ${fresh()};`)}`;
    return `for ${kind === "await" ? "await " : ""}(${head(kind === "in")} ${kind === "in" ? "in" : "of"} (${below(4) ? 0 : pause()}, ${source})) { ${body} }`;
  }
  function statement(depth) {
    if (depth < 0) return pick("", `note(${pause()});`);
    if (below(3)) return loop(depth);
    return `try { ${loop(depth)} } ${pick("", "catch (e) { note(e) }")} finally { note(${fresh()}); ${statement(depth - 1)} }`;
  }

  const body = statement(below(3));
  const requests = ["next", ...Array(below(6)).fill("next"), pick("return", "return", "throw"), "next", "return"];
  return `const box = {};
    function* items(n) { try { for (let i = 0; i < 2; i++) yield { *[Symbol.iterator]() { try { yield; yield } finally { note(-n) } } } } finally { note(n) } }
    async function* asyncItems(n) { try { for (const item of items(n)) yield item } finally { await note("async") } }
    const g = (${async ? "async " : ""}function* () { ${async ? body.replaceAll("yield* items", "yield* asyncItems") : body} })();
    (async () => { for (const request of ${JSON.stringify(requests)}) try { note(await g[request]("x")) } catch (e) { note(e) } })();`;
}
