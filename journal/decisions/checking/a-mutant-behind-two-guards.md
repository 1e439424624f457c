# One mutant turns off two guards

The mutant "voter takes the entry's word for a minted name" came to survive its story, in 400 takes. With it a draining voter does bear the name again, but then waits for the directory before it votes, which is a second guard (`mayBeReborn`). Why that guard hadn't saved the story before was not traced.

The mutant now turns off both, and the first take catches it. So the story no longer shows that the first guard is needed by itself. No second reader has seen the change.
