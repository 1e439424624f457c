# A player's text could steer the operator's terminal

**Found by** an independent tester (a model), working on access.

**How it showed.** `tagalong call` printed a refusal raw, with any escapes and line breaks of the stored text that it quoted. `dump` and `calls --json` passed U+009B, which some terminals take for an escape, and U+202E, which turns the rest of a line round.

**Cause.** Errors and results weren't escaped at all. JSON escapes only the controls below U+0020, and tables knew nothing of direction marks.

**Fix.** One rule says which characters steer. Tables quote them. Errors, and all JSON that holds users' text, give them as `\uXXXX`, which reads back the same. So does a call's result on a terminal; a pipe gets its bytes as they are. The later lines of a refusal are indented.

**Test.** `FuzzNoTextSteersTheTerminal`.
