# C# bindings needed fields that JSON never has

**Found by** a tester (a model) who tried odd schemas through the bindings on a cluster.

**How it showed.** A method returned an object that zod had branded, by `z.object(...).brand()`. Reading the reply's `Value` in C# always threw a `FormatException` about the field `__@$brand@281474976711812`.
A result that held a `Uint8Array`, a `Map` or a `Set` did the same, about `BYTES_PER_ELEMENT` or `size`. The TypeScript client's types promised those fields too.

**Cause.** The SDK's type `Json` left out only an object's methods. It kept keys that are symbols, and the getters of the built-in collections.

**Fix.** It now drops symbols. A `Map` or a `Set` is an empty object, and a typed array is a record of numbers, as they are sent.
The compiler's types don't tell a getter of a script's own class from a field, so [the manual](../../../docs/guide/unity.md#typed-calls) asks for plain data.

**Test.** "a result of ... needs only the fields that are sent", in `internal/tools/project/test/bindings.test.ts`.

**Cost.** None: only types changed.
