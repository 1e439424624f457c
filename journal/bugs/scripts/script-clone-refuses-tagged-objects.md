# `structuredClone` threw for an object that had `Symbol.toStringTag`

**Found by** an independent tester (a model), who compared scripts with Node.

**How it showed.** A script caught a `DataCloneError` and answered with its fallback, where Node made a copy.

**Cause.** core-js tells an object's kind by that symbol, which any class may set. The standard goes by what the object is.

**Fix.** The build gives that one module of core-js `builtins/classof.ts`, which goes by the nearest built-in prototype. Catching the error would not have done, since a class that calls itself `Map` takes another wrong path.

**Cost.** None, but for tagged objects.

**Test.** The case `cloneTagged` of `globals.test.ts`.
