# Undoing a deploy erased purchases

**Found by** an independent tester (a model), working on the examples and recipes.

**How it showed.** A player bought lanterns while a bad version ran. `put-back.js` took them away, and her receipt was used up.

**Cause.** It undid every write of that version, even those whose other half lies in another group or service.

**Fix.** It never undoes a message, a grant or a deposit, and says which players had one. If one followed a bad write to the same key, the player is named and left alone.

**Test.** The warehouse's test, with Hal and Ida.

**Cost.** If the bug was in `grant` or `escrow` itself, the players are only named.
