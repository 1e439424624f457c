# A script misread a date with an offset west of UTC

**Found by** an independent tester (a model), comparing scripts with Node.

**How it showed.** `2027-01-07 18:30:00-05:00` was stored as 05:00 UTC, and with `-0500` as the year 500. `2027-00-10` became a day in 2000.

**Cause.** The language fixes only the ISO form. The engine's parser for the rest takes `-` for a separator, and any number out of range for the year.

**Fix.** A parser in the script's bundle follows Node's rules, for `Date.parse` and the constructor. The engine still reads well-formed ISO texts. To refuse all other forms would have stopped `Thu, 07 Jan 2027`, which was read rightly.

**Test.** `TestAScriptsBuiltinsAnswerAsNodesDo`, "dateTexts". It damages texts at random; 90,000 gave Node's answer.

**Cost.** A text that isn't ISO takes about 0.1 ms to read.
