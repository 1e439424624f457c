package liveness

// A suspicion says, for the metrics, what began the probe that may end in a verdict.
type suspicion string

const (
	unanswered  suspicion = "unanswered" // a message of this node's, or a routine ping
	missedPulse suspicion = "pulse"
	missedBeat  suspicion = "beat"
	warning     suspicion = "warning" // by another node
	saidGoodbye suspicion = "goodbye"
)

// Tally counts verdicts by their cause.
type Tally struct {
	Reached map[string]uint64
	False   map[string]uint64 // the peer answered within falseAlarm
}
