# Subjects that differed in a lone surrogate were one player

**Found by** a reviewer (a model), reading the code against the standards that it relies on.

**How it showed.** Tokens for `a\ud800` and `a\ud801` both read the groups of the player `a\ufffd`. It takes a login service that signs such names, as one may that cuts names to a length.

**Cause.** `encoding/json` turns a lone surrogate, and bytes that aren't UTF-8, into U+FFFD. The name was valid by the time that it was checked.

**Fix.** If a name has U+FFFD, the token's own spelling of `sub` is checked, and refused unless it is Unicode. So is any JSON body of the API, which covers minted tokens and the prefixes of minted names. The Go client checks a name before it encodes it for minting.
Paths, headers and records are read as bytes, and names in them were checked already.

To refuse every name with U+FFFD is shorter, but would shut a player out whose name really has one. To check all of a token would refuse one for a nickname that was cut in two.

**Test.** `TestTwoSubjectsAreNeverOnePlayer`.
