# A script's `localeCompare` differed from Node's

**Found by** an independent tester (a model), comparing scripts with Node.

**How it showed.** Names sorted as `Zoe, alice, bob`, where Node gives `alice, bob, Zoe`. Options were ignored, `toLocaleString` didn't group digits, dates had another format, and `toLocaleUpperCase` ignored its locale. Nothing threw.

**Cause.** The engine has no tables of locales, which the language allows.

**Fix.** The host collates, through a new import, by Unicode's root order. Only a call's effects are replicated, so nodes needn't agree on the table. Numbers and dates are formatted in the script, for American English. Any other locale or option fails the call, even if the script catches the error. `normalize` was right already, and `Intl` stays undefined: a part of it would break packages that test for it.

I tried `golang.org/x/text/collate` first. Its tables are of Unicode 6.2, and of the 55,639 characters that I compared it put 2,197 elsewhere than Node, among them Ł and Đ. It knows no newer emoji. To fail on all those would let one player's name stop a leaderboard. So `generate.mjs` derives a table from Node's own answers: it sorts all characters, and finds each one's letters and accents by bisection.

Two million random pairs then showed three things. Node's order for one Tibetan vowel, and for digits beyond U+FFFF in numeric order, doesn't follow from the characters' weights, so those fail. And Thai spells the same letters in two ways, so variants are compared over spans and not character by character. Now no pair differs, and 2,029 fail, all among the rare characters.

**Test.** `TestTextsCompareAsUnderNode`; `TestAScriptComputesWhatNodeWouldOrFails`, "names in order" and "what only Node can answer"; `TestAScriptsBuiltinsAnswerAsNodesDo`, "order", "numbers" and "dateFormats".

**Cost.** 105 KB in the binary, and 1 MB in a node once a script compares. A script that names another locale, such as `sv`, now fails where it got a wrong order. A module that is built now needs a node that has the import.
