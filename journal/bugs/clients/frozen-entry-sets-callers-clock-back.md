# An entry that had been frozen set its callers' clocks back

**Found by** a reviewer (a model), reading the Go client. The other two did the same.

**How it showed.** It was read in the code, and then shown with a scripted entry. A node whose clocks a hypervisor has stopped learns of that from the time in its callers' bounded reads. But its first Pong gave them its own old time.

**Cause.** A client took the time from every answer, backwards too.

**Fix.** For the time that a call was sent at, a client ignores word that is over a second behind, for an hour, which is the longest bound. Request IDs still follow the last word, since an ID from the future is refused.

**Test.** The conformance story "an entry that was frozen doesn't take a call's time back".

**Cost.** When the cluster's time really goes back, running clients' bounded reads go to the owners for up to an hour.
