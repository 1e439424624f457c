package sandbox

// heldAnswers are what a guest may take. A Go guest's collector may let other goroutines run between a question and its take.
// The SDK and encoding/json each guard against their own questions, but know nothing of each other's, so their answers are held apart.
type heldAnswers struct {
	pending   []byte
	converted []byte // JSON's answer, which comes first until it is taken
	taken     bool   // pending has been
	awaited   bool   // pending was offered with some bytes, and has yet to be taken
	overtaken bool   // a Go guest's answer was replaced before it was taken
}

// offer answers with the length of the pending bytes.
func (in *instance) offer(a []uint64) {
	// Other guests may ask only for a length. Go's always take, and are known by seeding their runtime.
	in.overtaken = in.overtaken || in.awaited && in.hashing != nil
	in.converted, in.taken, in.awaited = in.dropConverted(), false, len(in.pending) > 0
	in.charge(len(in.pending))
	a[0] = uint64(len(in.pending))
}

func (a *heldAnswers) dropConverted() []byte {
	a.overtaken = a.overtaken || len(a.converted) > 0
	return a.converted[:0]
}

func (in *instance) take(a []uint64) {
	answer := in.pending
	switch {
	case len(in.converted) > 0:
		answer, in.converted = in.converted, in.converted[:0]
	case in.overtaken && (in.taken || len(answer) == 0):
		in.fail("one goroutine has taken another's answer, since an earlier release built this function: deploy it again from its source")
	default:
		in.taken, in.awaited = true, false
	}
	copy(in.bytes(a[0], uint64(len(answer))), answer)
}
