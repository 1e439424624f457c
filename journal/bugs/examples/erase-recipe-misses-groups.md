# The recipe to erase a player missed some groups

**Found by** an independent tester (a model), working on the examples and recipes.

**How it showed.** A group with a tab in its name stayed, and `delete` didn't know it by the name that `list` printed.

**Cause.** `list` quotes such a name, which the recipe's pattern didn't allow for, and no command read. The pattern also took an ID such as `auth0|123` for a choice of two, and so matched other players.

**Fix.** The recipe compares IDs literally, in `list --json`. Commands read a group that is quoted whole. They read a quoted name too, but only if it needs the quotes: otherwise deleting the group of a player named `"ann"` would delete Ann's. A name that looks like such a form is itself quoted.

**Test.** `FuzzAPrintedNameReadsBack` and `TestQuotesThatNoCommandPrintsArePartOfAName`.

**Cost.** The recipe needs `jq`. A name that is the quoted form of one with a control character must now be quoted again.
