package wire

// Kind tags a message in a frame.
type Kind uint8

// Kinds is one more than the highest kind that there can be.
const Kinds = 1 << 8

// Every message, by the package that defines it. A number is never changed, or used again.
const (
	// mesh
	Ping      Kind = 1
	Pong      Kind = 2
	Resting   Kind = 3
	Suspect   Kind = 4
	Follow    Kind = 5
	Appraisal Kind = 6
	Introduce Kind = 7
	Vouch     Kind = 8
	Goodbye   Kind = 9

	// route
	Call         Kind = 10
	Answer       Kind = 11
	Where        Kind = 12
	Hint         Kind = 13
	Offer        Kind = 14
	Vote         Kind = 15 // from core
	Consultation Kind = 16
	Consulted    Kind = 17

	// locate
	Sightings Kind = 18
	AskOwners Kind = 19
	Owners    Kind = 20
	Summons   Kind = 21

	// catalog
	Pull        Kind = 22
	Changes     Kind = 23
	Preload     Kind = 24
	Preloaded   Kind = 25
	Whereabouts Kind = 26

	// causal streams
	Hold    Kind = 27
	Held    Kind = 28
	Flush   Kind = 29
	Holding Kind = 30

	// core, about a replica that has failed its check
	Inquiry Kind = 32
	Finding Kind = 33
	Sample  Kind = 59 // or has yet to get its first checksum

	// groups
	Audit Kind = 34

	// node
	Query       Kind = 35
	QueryAnswer Kind = 36

	// core
	Update    Kind = 38
	Ack       Kind = 39
	Prepare   Kind = 40
	Promise   Kind = 41
	Nudge     Kind = 42
	Handoff   Kind = 43
	Enlist    Kind = 44
	Enlisted  Kind = 45
	Release   Kind = 46
	Released  Kind = 47
	LastSteps Kind = 48
	Poll      Kind = 49
	Polled    Kind = 50
	Note      Kind = 51 // from mesh
	LagCheck  Kind = 62

	// liveness
	Callers Kind = 52
	Inquest Kind = 63

	// copies
	SheetInquiry Kind = 60
	SheetDenial  Kind = 61
)

// Guarded reports whether a message of this kind speaks for a disk, and so could do harm if it came from an old copy of one.
func (k Kind) Guarded() bool {
	switch k {
	case Update, Ack, Prepare, Promise, Nudge, Handoff, Enlist, Enlisted, Release, Released, LastSteps, Poll, Polled, Note, LagCheck:
		return true
	default:
		return false
	}
}

// Timeless reports whether a message of this kind is the same at every cluster version, as a frame's header is. By these a node learns the version.
func (k Kind) Timeless() bool { return k == Pull || k == Changes }
