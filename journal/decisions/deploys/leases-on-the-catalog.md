# How long a node goes by a catalog that it can't check

A deploy may lower a bound or close a method. It can't wait for every node, since 2% of edges are always out. So a node's copy of those rules lapses, some time after the start of its last read of the root.

| rule | lasts | then | renewed |
| --- | --- | --- | --- |
| A bound | that bound and a minute, less an eighth for a slow clock | A quorum confirms each read, as for a strict group | every 20 s, while the node runs bounded reads |
| Access rules and credentials | a day | The entry answers calls with 503 | every hour |

Regionals read the root every 2 s anyway. By arithmetic, 1,200 busy edges add 60 reads a second, which have no news and so aren't signed. No message changes.

| option | against it |
| --- | --- |
| Refuse a lower bound while the silent nodes could be a quorum | In a large cluster they always could |
| Fall back to the default bound, and not to none | A bound of 200 ms could then never be promised beside two silent nodes |
| Have regionals pass the root's word on to edges | A change of protocol, to spare 60 reads a second |
| Let access lapse within minutes | An outage of two regionals would stop every player in the city, and cut-off sites would stop serving |

The day [outlasts a restart](../../bugs/security/restart-renews-ended-tokens.md). Servers, and players in strict and bounded groups, have since got [a shorter lease](../../bugs/security/ban-misses-cut-off-node.md).

## When it is the root that is out

That must not stop the city. So after half a day a node *canvasses*: it asks each member in turn, by the message that deploys use. If most edges answer and none names a later catalog, its access rules count as read when it began.

A deploy that narrows access fails if it misses most edges. So one that has succeeded is known to some edge in every canvass.

It asks one member at a time. By arithmetic, among 1,200 that is one in 12 s, and it has most of them in a little over two hours. To ask a sample would be quicker, but some nodes of a cut-off metro would then never lapse.
