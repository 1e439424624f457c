# Journal

An entry under [decisions/](decisions) records one design decision: the problem, the options with their figures, the choice, and the wrong guesses.
One under [bugs/](bugs) says who found a bug, how it showed, its cause, its fix and its test. Those still open are the [known issues](../docs/known-issues.md).
The testers, developers and maintainers that entries mention are all models.

An entry describes the code as it was when it was written, in the words of that time, which [the glossary](../docs/internals/glossary.md#older-words) maps to today's.
[The docs](../README.md#docs) describe today's, and [experiments/](../experiments) keeps the designs that lost.

Each folder has one subfolder for each area, and an entry's file is named for its subject.
