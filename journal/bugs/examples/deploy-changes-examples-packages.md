# Deploying a TypeScript example changed its package.json

**Found by** a tester (a model), who saw the change in a clone.

**How it showed.** In a clone with no `node_modules` at its root, `tagalong deploy` of an example in `backend/ts` ran `npm install`, and added `tagalong-core-js` to a tracked file.

**Cause.** A build installs the package that supplies `URL` if the bundle names it. zod always does, since each of its strings has the method `url`. The examples listed zod and not that package.

**Fix.** They list it. [The manual](../../../docs/guide/scripts.md#the-webs-globals) and the changelog say that zod is enough to bring it in, and how to install it beforehand.

**Test.** `TestTheExamplesListWhatTheirBuildsNeed`, in `internal/tools/project`.

**Cost.** None.
