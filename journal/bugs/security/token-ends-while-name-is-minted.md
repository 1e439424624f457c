# In Go, minting a name failed if the token ended meanwhile

**Found by** a failure of "calls and watches outlive their tokens" on a busy machine. With sixteen clusters on four cores it failed in 25 of 62 runs, and in none of 25 after the fix.

**How it showed.** `Names.Next` gave `unauthenticated`, though the token source worked.

**A wrong guess.** I first blamed [the source's pause](../clients/request-fails-just-after-login.md). That was a bug too, but its fix left this failure as frequent. A log of each refusal showed the cause.

**Cause.** If a token ends while a POST runs, the node withholds the answer, and says that `applied` is unknown. The Go client repeats no such request, since the admin's go the same way.

**Fix.** Minting is marked as harmless to repeat: a name that nobody has heard of is never used. TypeScript and C# repeated it already.

**Test.** The conformance suite's "a name is minted though its token ends meanwhile".

**Cost.** None.
