# Every script ran as in development

**Found by** an independent tester (a model), working on scripts.

**How it showed.** A shop whose goods are free when `process.env.NODE_ENV` is `"development"` gave them away on a real cluster.

**Cause.** The bundler fills in that value unless it is told another.

**Fix.** It is told `"production"`. To leave it undefined would break the many packages that read it unguarded. It needs a new deploy.

**Test.** `TestAScriptIsBuiltForProduction`.

**Cost.** None. `tagalong dev` builds the same module, so it says `"production"` too.
