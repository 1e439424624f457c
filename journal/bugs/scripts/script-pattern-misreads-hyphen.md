# A script's regular expressions misread hyphens

**Found by** a developer (a model), following a lead about `/-/v`, and then comparing random patterns with Node.

**How it showed.** With the flag `v`, a `-`, a `/` or a doubled sign such as `&&` outside a class threw a `SyntaxError`, which a script could catch. Without `u` or `v`, `[\d-a-z]` matched `b`, which it doesn't under Node.

**Cause.** The engine applied the rules for the inside of a class everywhere. And after a hyphen beside `\d` or the like, it let the next character begin a range.

**Fix.** The runtime reads plain characters outside a class itself. Within one, it has the two characters that stand for themselves each make a range of one. My first version kept its note of them from one pattern to the next, whose text may lie at the same address.

**Test.** `TestAScriptsBuiltinsAnswerAsNodesDo`, "patterns" and "classes".

**Cost.** None.
