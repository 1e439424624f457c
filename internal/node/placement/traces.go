package placement

import (
	"time"

	"tagalong/internal/member"
)

// Traces keep what matters of a Tally after its group has been dropped from memory. A node with more groups than fit drops each
// between its calls, so every call would look like the first, and no group would ever follow its callers. Groups that collide only lose time.
type Traces []trace

type trace struct {
	tag    uint32
	entry  member.ID
	heat   float32
	second uint32
}

// TraceBytes is the memory that one group's trace takes.
const TraceBytes = 16

// Leave records a tally's latest calls under its group's hash.
func (s Traces) Leave(hash uint64, t *Tally) {
	s[hash%uint64(len(s))] = trace{uint32(hash >> 32), t.entries[0], t.heat, uint32(t.sampled / time.Second)}
}

// Recall gives an empty tally the calls that its group had from the same entry before.
func (s Traces) Recall(hash uint64, t *Tally, entry member.ID) {
	last := s[hash%uint64(len(s))]
	if t.entries[0] != 0 || last.tag != uint32(hash>>32) || last.entry != entry {
		return
	}
	at := time.Duration(last.second) * time.Second
	for range min(int(last.heat+0.5), settleCalls-1) {
		t.Note(entry, at)
	}
	t.heat = last.heat
}
