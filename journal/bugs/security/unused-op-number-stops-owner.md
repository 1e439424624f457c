# A call with an unused op number stopped its group's owner

**Found by** reading `groups/operations.go` while writing the steps for adding an op, and shown in the simulator.

**How it showed.** A call with op 19 made the owner panic. No release has ever sent that number, so it takes an altered node, but one such frame ends any node that owns a user's group.

**Cause.** Handlers are a slice indexed by op, and the owner checked only its length. The numbers skip 19, which left a nil handler inside it.

**Fix.** An op with no handler is ignored, as one beyond the slice already was.

**Test.** The story "a stolen edge says that a regional acts as an operator" also sends ops 19 and 255. It panicked before the fix.
