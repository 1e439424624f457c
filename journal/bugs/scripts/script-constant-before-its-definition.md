# A script read a constant before its definition as `undefined`

**Found by** an independent tester (a model), comparing scripts with Node.

**How it showed.** With a cycle of imports, a price was `NaN`, and a player with no gold bought the sword. Node refuses to load that script.

**Cause.** The bundler declares every top-level `const`, `let` and `class` by `var`, and has no setting against it.

**Fix.** The source map says what each such line was, and the build writes `let` over `var`. Packages under `node_modules` are left alone, since their maps may lead to other code than they ship. So is a module that is loaded by `require` or `import()`, whose variables the bundler declares apart. Turning each file into CommonJS would also have worked, but a missing export would then no longer fail the build.

**Test.** `TestAScriptsBuiltinsAnswerAsNodesDo`, "early".

**Cost.** Such a script now fails at its deploy.
