# A watch missed a deploy if its group moved just after it

**Found by** an independent tester (a model), working on clients and functions.

**How it showed.** Groups that moved within a second of a rollback left their watchers on the old code's result for 10 s.

**Cause.** An owner raises a watched group's version up to a second after a deploy. Only its memory said that this was owed, and a new owner took its watchers to have seen the present code.

**Fix.** A held read names the function's version as of when it began. An owner that gets an older one raises the group's version, once for each deploy.

**Test.** The story "a watched group moves just after a deploy", and its mutant.

**Cost.** At most one more empty write for a move, in the 10 s after a deploy.
