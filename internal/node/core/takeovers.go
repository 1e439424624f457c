package core

// A Cause says, for the metrics, why a voter stands for its group.
type Cause string

// The causes.
const (
	ForCall    Cause = "call"       // a client's, while the owner is silent
	Background Cause = "background" // the same, for a renewal, a message or any other request
	WorkDue    Cause = "work_due"   // a timer, an expiry or a message of a silent owner's
	Diverted   Cause = "diverted"   // the owner is up, but slow
	Resumed    Cause = "resumed"    // the group was this node's own, or nobody's
	Asked      Cause = "asked"      // by another voter
	Retry      Cause = "retry"      // an election has left a doubt
)

func (t *Table) countTakeover(cause Cause) {
	t.Takeovers++
	t.TakenOver[string(cause)]++
}
