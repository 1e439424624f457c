/** Makes up a program of async generators, hand-made iterators and loops over them, which notes each step that it takes. */
export function program(seed) {
  const below = (n) => ((seed = (Math.imul(seed, 1103515245) + 12345) >>> 0), (seed >>> 8) % n);
  const pick = (...all) => all[below(all.length)];
  const make = (...all) => pick(...all)();
  const some = (most, part) => Array.from({ length: 1 + below(most) }, part).join(" ");
  let last = 0;
  const fresh = () => ++last;

  const rejected = () => `{ then(_, no) { no(${fresh()}) } }`;
  const value = () => make(fresh, fresh, fresh, fresh, () => `Promise.resolve(${fresh()})`, () => `{ then(yes) { yes(${fresh()}) } }`, rejected);

  function method(name, async) {
    const step = () => `{ done: ${name === "next" ? "n++ > 1" : pick(true, true, false)}, value: ${value()} }`;
    const odd = () => pick(fresh(), `{ get done() { throw ${fresh()} } }`, `{ get value() { throw ${fresh()} } }`, async ? rejected() : step());
    const body = below(8) ? `return ${below(6) ? step() : odd()}` : `throw ${fresh()}`;
    return `${async && below(3) ? "async " : ""}${name}(...given) { note(["${name}", ...given]); ${body} },`;
  }
  function handMade(async) {
    const optional = (name) => (below(3) ? method(name, async) : pick("", "", `${name}: null,`, `get ${name}() { throw ${fresh()} },`));
    return `((n) => ({ [Symbol.${async ? "asyncIterator" : "iterator"}]() { return this }, ${method("next", async)} ${optional("return")} ${optional("throw")} }))(0)`;
  }
  const generator = (depth, async) => `(${async ? "async " : ""}function* () { ${block({ depth, async, yields: true, loops: [] })} })()`;
  // Versions of Node differ in how an async consumer closes a plain iterator, or throws into it. A loop over an array does neither.
  function source({ depth, async }) {
    return below(3) ? generator(depth - 1, async) : handMade(async);
  }

  function loop(at) {
    const [label, name] = [`l${fresh()}`, `v${fresh()}`];
    const binding = pick(`const ${name}`, `let ${name}`, `var ${name}`, `const { ${name} = ${fresh()} }`, `const { ${name} = null.x }`, `const [${name}]`, `var { ${name} = ${at.async ? "await" : ""} 0 }`);
    const body = block({ ...at, depth: at.depth - 1, loops: [...at.loops, label] });
    const awaits = at.async && below(5) > 0;
    return `${label}: for ${awaits ? "await " : ""}(${binding} of ${below(4) ? source({ ...at, async: awaits }) : `[${value()}, ${value()}]`}) { note(${name}); later.push(() => ${name}); ${body} }`;
  }
  function statement(at) {
    const inner = () => block({ ...at, depth: at.depth - 1 });
    const kinds = [() => `note(${fresh()});`, () => pick(`throw ${fresh()};`, `throw ${fresh()};`, `return ${value()};`, "return;")];
    if (at.async) kinds.push(() => `await ${value()};`);
    if (at.yields) kinds.push(...Array(2).fill(() => `note(yield ${value()});`));
    if (at.loops.length > 0) kinds.push(() => `if (flips++ % 3) ${pick("break", "continue")} ${pick("", ...at.loops)};`);
    if (at.depth <= 0) return make(...kinds);
    if (at.yields) kinds.push(() => `note(yield* ${source(at)});`);
    const [caught, ending] = [() => `catch (e) { note(e); ${inner()} }`, () => `finally { ${inner()} note(${fresh()}); }`];
    const guarded = () => `try { ${inner()} } ${make(caught, ending, ending, () => caught() + ending())}`;
    kinds.push(() => pick(`for (let i = 0; i < 2; i++) { # }`, `switch (flips++ % 2) { case 0: # default: }`, `do { # } while (false);`).replace("#", inner));
    return make(...kinds, guarded, guarded, () => loop(at), () => loop(at));
  }
  const block = (at) => some(3, () => statement(at));

  const depth = 1 + below(4);
  const requests = () => some(5, () => `${pick("", "await ")}g.${pick("next", "next", "return", "throw")}(${value()}).then(note, note);`);
  const main = make(() => loop({ depth, async: true, loops: [] }), () => `const g = ${generator(depth, true)}; g.next().then(note, note); ${requests()}`);
  return `let flips = 0; const later = []; (async () => { ${main} })().then(note, note).then(() => later.forEach((read) => note(read())));`;
}
