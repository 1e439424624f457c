# An entry on the majority's side refused a write

**Found by** an independent tester (a model).

**How it showed.** A cut took a group's owner and the directory. At an edge with no route to the group, a call waited out its 20 s and got `no_quorum`, though most voters were in reach.

**Cause.** The table of owners gives a route of one node. When that was down, the call kept it as a last resort, and so ignored the neighbours' answers, which named all the voters.

**Fix.** A call whose only known node is down takes a neighbour's answer, or a route that another call has learnt. It asks that node's neighbours with each attempt, even while its lookup in the directory hangs.

**Test.** The story "an entry knows only a group's owner, which is cut off with the directory".

**Cost.** Up to six small messages for each attempt of such a call. An entry that knows neither a route nor an owner, and has no voter among its neighbours, still needs the directory.

**What we got wrong.** The first fix asked only the entry's own six neighbours. On real processes 5 of 30 writes still failed, at edges far from the voters.
