# A `SendOr` to a group with a spent name needed the regionals

**Found by** an independent tester (a model), checking [the fix for forgotten receivers](sendor-to-forgotten-group-stays.md), which caused it.

**How it showed.** A timer kept a minted group alive for hours past its life span. With two of three regionals out, a `SendOr` to it waited for their return, and so did the messages behind it.

**Cause.** Only the directory's answer could clear an unposted message to leave.

**Fix.** If the directory gives no answer, the sender asks the receiver. A group that answers is not forgotten, so the message is cleared. Clearing can never double a message: it only gives up the right to return it unasked.

**Test.** The story "a pot with a spent name is paid without the regionals".

**Cost.** In such an outage, each batch with such a message first waits for the directory, for up to 5 s.
