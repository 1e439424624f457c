# A mutant behind two guards

The mutant "voter takes the entry's word for a minted name" came to survive its story, in 400 takes. With it a draining voter does bear the name again, but then waits for the directory before it votes, which is a second guard (`mayBeReborn`). Why that guard hadn't saved the story before was not traced.

We first had the mutant turn off both. A second reader (a model) found that weaker, and needless: four other stories fail with only the first guard off. So the mutant turns off one guard again, and "a name is first used, by cut-off nodes, after its birthplace has been forgotten" catches it.
