# A `SendOr` that was sent under a long hold didn't come back

**Found by** a developer (a model), while fixing [the wider bug](sendor-to-forgotten-group-stays.md).

**How it showed.** In the simulator, a group whose messages were held for a day paid a pot with a minted name. The pot ended and was forgotten. After the hold the payment was kept as "may have run", though it had never left.

**Cause.** A message was stored as *unposted* only if its receiver's name was already spent.

**Fix.** So is one that is sent under a hold, to any name that can be forgotten. If the name isn't spent when the hold ends, the sender clears the mark and asks nobody, so it needs no regional.

**Test.** The stories "a payment is sent under a hold that lasts until its pot is forgotten" and "a payment that was sent under a hold leaves without the regionals". It was not run on real processes, where forgetting takes hours.

**Cost.** One more write for each batch of such messages. [A message that was on its way](sendor-outwaits-its-receiver.md) is still kept, as is [a restored one](restored-sendor-meets-forgotten-group.md).
