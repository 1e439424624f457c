# A script misread a date with an offset west of UTC

**Found by** an independent tester (a model), comparing scripts with Node.

**How it showed.** `2027-01-07 18:30:00-05:00` was stored as 05:00 UTC, and with `-0500` as the year 500. `2027-00-10` became a day in 2000.

**Cause.** The language fixes only the ISO form. The engine's parser for the rest takes `-` for a separator, and any number out of range for the year.

**Fix.** The engine now reads only well-formed ISO texts. The bundle has a list of the other forms that programs write, such as `Thu, 07 Jan 2027`, and three rules for texts that are no date. The third came after another tester saw `2027-01-07T25:00:00Z` fail a call that was only checking its input. Any other text fails the call. A first fix took every text as Node does, but only by following that engine's own parser, so it was replaced.

**Test.** `TestAScriptsBuiltinsAnswerAsNodesDo`, "dateTexts". Once, 12,000 damaged texts each gave Node's answer or failed.

**Cost.** A text in no known form, such as `level 5`, fails the call even where it used to give `NaN`. A call's fuel reads over 25,000 ISO dates, or 5,000 in another form, where it read over 80,000.
