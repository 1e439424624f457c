package wire

// Version numbers the messages below. Nodes ignore frames of another version.
const Version = 4

// Kind tags a message in a frame.
type Kind uint8

// Message is a Value that travels between nodes.
type Message interface {
	Value
	Kind() Kind
}

// Every message, by the package that defines it.
const (
	// mesh
	Ping Kind = iota + 1
	Pong
	Resting
	Suspect
	Follow
	Appraisal
	Introduce
	Vouch
	Goodbye

	// route
	Call
	Answer
	Where
	Hint
	Offer
	Vote // from core
	Consultation
	Consulted

	// locate
	Sightings
	AskOwners
	Owners
	Summons

	// catalog
	Pull
	Changes
	Preload
	Preloaded
	Whereabouts

	// causal streams
	Hold
	Held
	Flush
	Holding
	Briefing

	// core, about a replica that has failed its check
	Inquiry
	Finding

	// groups
	Audit

	// node
	Query
	QueryAnswer

	// core, whose messages all speak for a disk
	Update
	Ack
	Prepare
	Promise
	Nudge
	Handoff
	Enlist
	Enlisted
	Release
	Released
	LastSteps
	Poll
	Polled
	Note // from mesh

	Kinds
)

// Guarded reports whether a message of this kind could do harm if it came from an old copy of a disk.
func (k Kind) Guarded() bool { return k >= Update }
