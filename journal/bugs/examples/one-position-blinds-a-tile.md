# One empty position blinded a whole tile

**Found by** an independent tester (a model), working on the examples and recipes.

**How it showed.** A phone reported `null` for its place. For ten minutes, everyone's `around` in that tile failed.

**Cause.** The TypeScript backend stored its argument unchecked, and `near` fails at a value that is no place.

**Fix.** Both backends refuse what is no place on Earth. Their trades check names and amounts before any stake is held, and `spend` no longer makes a record for an item that isn't there.

**Test.** The story "a player's odd arguments harm nobody" of `TestAStudiosBackend`, in both languages.

**Cost.** None.
