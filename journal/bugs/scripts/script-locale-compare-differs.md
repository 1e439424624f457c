# A script's `localeCompare` differed from Node's

**Found by** an independent tester (a model), comparing scripts with Node.

**How it showed.** Names sorted as `Zoe, alice, bob`, where Node gives `alice, bob, Zoe`. Options were ignored, `toLocaleString` didn't group digits, dates had another format, and `toLocaleUpperCase` ignored its locale. Nothing threw.

**Cause.** The engine has no tables of locales, which the language allows.

**Fix.** The host collates with `golang.org/x/text/collate`, through a new import. Only a call's effects are replicated, so nodes needn't agree on its tables. Texts are first respelled where everyday names would sort otherwise than under Node: newer emoji, Cyrillic letters such as ї, and numbers. Numbers and dates are formatted in the script, for American English. Any other locale or option fails the call, even if the script catches the error. `normalize` was right already, and `Intl` stays undefined: a part of it would break packages that test for it.

Curly quotes, the digits of other scripts, a few more emoji and halves of a cut pair are respelled too.

## Rare characters

The library's tables are of Unicode 6.2, and put newer characters after all letters. 1,447 of the main block's 20,902 ideographs are elsewhere than under Node, which goes by radical and strokes where the library goes by code point. About 250 rare letters and signs have moved since.

For a while a comparison failed if its order turned on a newer character, an ideograph outside the main block or a rare numeral. That was undone: one player named 山﨑 or ₿ob could stop a leaderboard for everyone, which is worse than finding that name in another place.

I first derived a whole table from Node's answers, with a collator of my own. It got none of two million random pairs wrong, and was unsure of 2,029. It went because it was ICU's data in another encoding, which this project doesn't hold, and 400 lines where a library exists.

No library that we could get is exact. ICU4X 2.3, from npm, orders ideographs by code point too, and would need a second WebAssembly module in every node. `agentable/go-intl` uses the tables that we have. `go-quickjs/go-intl` and `@formatjs/intl-collator` couldn't be had from the registries, and were not tried.

A wrong order in silence is a wrong answer, so comparisons fail again, but far fewer. Each doubtful character got a stretch of the order in which it lies: `₿` among the currencies, a new Cyrillic letter between Greek and Georgian, 钱 among a part of the ideographs under 金. Texts are compared letter by letter, and fail only if the first letters that differ have stretches that overlap. So ₿ob and 山﨑 now sort rightly beside ordinary names.
Newer characters are found by Go's own tables. The lists of those that have moved, and the ends of the ideographs' stretches, were measured against Node: about 500 ideographs and 90 ranges in all.

| ideographs, at random | refused |
| --- | --- |
| pairs from the main block | 163 of 200,000 |
| pairs from the 3,755 commonest simplified ones | 34 of 200,000 |
| sorts of 10, 100 and 1,000 names of two of those | 2, 44 and 100 of 100 |

A sort compares neighbours, so no long list of Chinese names could be sorted, in functions that were already deployed. That price was too high.

## Exact places for ordinary names

Each exception in the main block, U+4E00 to U+9FFF, now says which ideograph it comes just after. They were measured against Node: the longest run of its order in which code points rise stays with the library, and the other 1,537, with 﨑 and 𠮷, make 471 words of 1,329 characters in all. A place is a stretch of one weight, so the comparison needed nothing new, and lost its special case for simplified radicals.
Renumbering the whole block for the library was not built: it would also have to respell each form that holds an ideograph, such as ㊣. Where two neighbours are swapped, either can be the exception. My first choice, 労, broke ㊘, which the test of every character caught.

Then I sorted 20 lists of 1,000 names of each kind, by default, with each `sensitivity` and with `numeric`, and held every comparison against Node. The names were those of `@faker-js/faker` 9, or random syllables for Devanagari, Bengali and kana. I chose the 130 or so decorative signs, so they show what can fail rather than how often it does.

| names | sorts that failed before, by default / `numeric` | now | what had failed |
| --- | --- | --- | --- |
| Latin, Vietnamese, Cyrillic, Greek, Arabic, Devanagari, Bengali, Thai, kana, Hangul | 0 / 0 | 0 / 0 | |
| Chinese; Japanese; two common ideographs | 20 / 20 | 0 / 0 | 轩, 辉, 畠, 節 |
| Hebrew | 10 / 10 | 0 / 0 | the geresh, ׳ |
| all those mixed | 15 / 15 | 0 / 0 | the same |
| with digits; with emoji | 4 / 4 | 0 / 0 | the same |
| with decorative signs | 20 / 20 | 0 / 0 | 𐙚, ₿, ₽ |
| in styled letters and digits | 8 / 20 | 0 / 2 | ꞯ, and numbers such as 𝟏𝟐 |
| a mix, of which a tenth have emoji, signs or styles | 13 / 15 | 0 / 0 | all of them |

`sensitivity` changed no count, and no comparison was wrong. The ideographs alone cleared the Chinese and Japanese lists. I had expected emoji or Indic marks to be next, but it was Hebrew's geresh, which Node now takes for an apostrophe. It is respelled, as are the currencies after ₺, and 𐙚 and ꞯ have narrow stretches.
Styled numbers then still failed all 20 sorts under `numeric`. They are now refused only if the texts share a digit before they differ. There Node itself puts 𝟏𝟎𝟐 before 𝟏𝟑, which isn't worth copying.

I expected single characters to show every fault. Random texts showed many more, each now respelled or refused: the library reorders marks across a ligature, fails to join й or أ across two marks of a class, and ranks Ł and が otherwise among accents. Node itself splits a number after 254 digits, and at a digit past U+FFFF if the texts agree up to there.

**Test.** `TestAScriptComputesWhatNodeWouldOrFails`, "names in order" and "what only Node can answer"; `TestAScriptsBuiltinsAnswerAsNodesDo`, "order", "numbers" and "dateFormats". `TestNoPlayersNameFailsASort`, and `TestAScriptSortsRareCharactersAsNodeWouldOrFails`.
Package `collation` holds every character, alone and with a mark, against Node, and random texts that are chosen to be hard. Of a million such pairs, under six sets of options each, none was wrong, and three in ten were refused under some. `TestNoOrdinaryNameIsRefused` has every ideograph of the main block beside its neighbours.

A slip on the way: the edit that was to raise the price of a compared byte from 100 to 500 raised the least period of a timer instead. `TestFailedMessagesAndTimers` caught it. A byte takes 150 to 1,200 ns on a busy machine.

**Cost.** About 1.3 MB in the binary. A call's fuel makes and sorts about 7,000 random names of eight letters, or 5,500 of twelve. Before the fix it sorted over 17,000 short names. A script that names another locale, such as `sv`, or compares a text of over 64 KiB, now fails. A module that is built now needs a node that has the import.
