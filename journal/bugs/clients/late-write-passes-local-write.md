# A delayed write could land on top of a local write that followed its repeat

**Found by** a developer (a model), while fixing [late-write-passes-after-64-failures](late-write-passes-after-64-failures.md).

**How it showed.** A client that was given no session repeated an ended client's write, and that failed. A cut-off site took its next write. After the cut, the first client's attempt reached the owner, and took effect last.

**Cause.** Only the owner stores a write's stops, and a site didn't log them.

**Fix.** A site logs them with the write, and the owner stores them as it merges that. A site can't ask for the rest of a full list, so it logs the ID that stands for all.

**Tests.** The stories "a write arrives after a local one has stopped it" and "a write arrives after a local one has stopped too many to name".

**Cost.** It needs cluster version 7. The client goes on sending its stops, so each of its local writes logs up to 31 IDs. An attempt that [another site has already run](ended-clients-local-write-lands-last.md) is not stopped, nor is one that [reaches the same site in the cut](late-write-passes-local-write-at-its-site.md).
