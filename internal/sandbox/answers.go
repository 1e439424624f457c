package sandbox

// heldAnswers are what a guest may take. A Go guest's collector may let other goroutines run between a question and its take.
// The SDK and encoding/json each guard against their own questions, but know nothing of each other's, so their answers are held apart.
type heldAnswers struct {
	pending   []byte
	converted []byte // JSON's answer, which comes first until it is taken
	taken     bool   // pending has been
	overtaken bool   // JSON's answer was replaced before it was taken
}

// offer answers with the length of the pending bytes.
func (in *instance) offer(a []uint64) {
	in.converted, in.taken = in.dropConverted(), false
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
		in.fail("one goroutine has taken another's JSON, since an earlier release built this function: deploy it again from its source")
	default:
		in.taken = true
	}
	copy(in.bytes(a[0], uint64(len(answer))), answer)
}
