# A flush succeeded while the write before it was under way

**Found by** an independent tester (a model), working on the clients.

**How it showed.** A program started a write in a cut, and flushed without awaiting it. The flush succeeded at once, and the write was then answered `local`.

**Cause.** A flush looked only at sessions that already named a sheet.

**Fix.** It first waits for the calls that were under way when it began, but for known reads, and calls of groups that are known to be strict or bounded. A write that fails says so itself.

**Cost.** A flush may take as long as those calls, and 5 ms more.

**Test.** The conformance story "a flush waits for the writes that were started before it".
