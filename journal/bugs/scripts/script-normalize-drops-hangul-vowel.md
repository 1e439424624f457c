# `normalize` dropped an old Hangul vowel

**Found by** an independent tester (a model), working on scripts.

**How it showed.** U+11A7 vanished after a syllable with no final consonant, so two names became one key.

**Cause.** To judge by its results, the engine composes it as the final consonant number zero.

**Fix.** That vowel composes with nothing, so `normalize` splits its text there, and joins the normalized parts. It needs a new deploy.

**Test.** The case `hangul` of `TestAScriptsBuiltinsAnswerAsNodesDo`.

**Cost.** A split and a join in each `normalize`; not measured.
