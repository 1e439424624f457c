# A script's `localeCompare` differed from Node's (open for rare characters)

**Found by** an independent tester (a model), comparing scripts with Node.

**How it showed.** Names sorted as `Zoe, alice, bob`, where Node gives `alice, bob, Zoe`. Options were ignored, `toLocaleString` didn't group digits, dates had another format, and `toLocaleUpperCase` ignored its locale. Nothing threw.

**Cause.** The engine has no tables of locales, which the language allows.

**Fix.** The host collates with `golang.org/x/text/collate`, through a new import. Only a call's effects are replicated, so nodes needn't agree on its tables. Texts are first respelled where everyday names would sort otherwise than under Node: newer emoji, Cyrillic letters such as ї, and numbers. Numbers and dates are formatted in the script, for American English. Any other locale or option fails the call, even if the script catches the error. `normalize` was right already, and `Intl` stays undefined: a part of it would break packages that test for it.

Curly quotes, the digits of other scripts, a few more emoji and halves of a cut pair are respelled too.

**Open.** The library's tables are of Unicode 6.2, and put newer characters after all letters. 1,447 of the main block's 20,902 ideographs are elsewhere than under Node, which goes by radical and strokes where the library goes by code point. Most have a simplified radical, and are misplaced only among the traditional forms of it. To place them takes a table of strokes, and to fail on them would stop common names such as 许 and 钱. A few dozen rare letters and signs have moved since 6.2, and only a list taken from ICU would name them.

For a while a comparison failed if its order turned on a newer character, an ideograph outside the main block or a rare numeral. That was undone: one player named 山﨑 or ₿ob could stop a leaderboard for everyone, which is worse than finding that name in another place.

I first derived a whole table from Node's answers, with a collator of my own. It got none of two million random pairs wrong, and was unsure of 2,029. It went because it was ICU's data in another encoding, which this project doesn't hold, and 400 lines where a library exists.

**Test.** `TestAScriptComputesWhatNodeWouldOrFails`, "names in order" and "what only Node can answer"; `TestAScriptsBuiltinsAnswerAsNodesDo`, "order", "numbers" and "dateFormats". `TestNoPlayersNameFailsASort`. `TestAScriptSortsRareCharactersAsNodeWould` is expected to fail.

A slip on the way: the edit that was to raise the price of a compared byte from 100 to 500 raised the least period of a timer instead. `TestFailedMessagesAndTimers` caught it. A byte takes 150 to 1,200 ns on a busy machine.

**Cost.** About 1.3 MB in the binary. A call's fuel makes and sorts about 7,000 random names of eight letters, or 5,500 of twelve. Before the fix it sorted over 17,000 short names. A script that names another locale, such as `sv`, or compares a text of over 64 KiB, now fails. A module that is built now needs a node that has the import.
