# `put` stored `{}` for a `URLSearchParams`, and said "saved"

**Found by** an independent tester (a model), working as a studio's developer.

**How it showed.** A key, a message and a request's body each got `{}` in place of an invitation's parameters. So did a `Map` in a body, and a result such as `{ items: call.scan(p) }` or `call.scan(p).map(f)`.

**Cause.** The SDK refused a fixed list of classes, and was asked only about objects that the engine doesn't take for ordinary. A class that is written in JavaScript is ordinary. Bodies were encoded as results are, and a result was checked only at its top, for a generator.

**Fix.** The runtime leaves to the SDK any object that is iterable or has `Symbol.toStringTag`. The SDK refuses it if it shows no field, which also covers a script's own collection with a `#private` list. A body is encoded as a stored value is. A result is refused if it holds an iterator or a promise at any depth.

Those faults, an `async` handler and `throw "oops"` now count as crashes, as the guide said. They had counted as refusals, which `status` doesn't name.

**What was not done.** A `Map` or a `Set` in a result is still `{}`, as its type for callers says: `(call) => seen.add(id)` returns one by chance, and works. An instance's `#private` fields are still left out, as the guide promises.

**Cost.** A value that holds an iterable or tagged instance is encoded the slow way. Any other pays two look-ups at each change of prototype.

**Test.** `TestAScriptComputesWhatNodeWouldOrFails`.
