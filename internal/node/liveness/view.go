package liveness

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/clustertime"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/turn"
)

// opinions are the methods of a Detector that change nothing.
type opinions interface {
	Up(member.ID) bool
	HeardLately(member.ID) bool
	Steady(member.ID) bool
	Settling() bool
	Doubtful(member.ID) bool
	InDoubt() bool
	Out() []member.ID
	OutFor(member.ID) time.Duration
	Disputed(member.ID) bool
	Lost(member.ID) bool
	Full(member.ID) bool
	Down() []string
	Isolated() bool
	Returning() bool
	IsolatedFor() time.Duration
	Resting() bool
	Unneeded() bool
	CatalogAtArrival() uint64
	MayHaveUnread() bool

	RoundTrip(member.ID) time.Duration
	Timeout(member.ID) time.Duration
	Slack() time.Duration
	HedgeGrace() time.Duration
	Slow(member.ID) bool
	Tardy(member.ID) bool
	Timely(member.ID) bool
	Spare(member.ID) bool
	Noise() float64

	Diverting(member.ID) bool
	DivertedLately(member.ID) bool
	Shunned(member.ID) bool
}

// A View is a lane's access to the Detector. What the lane suspects and measures waits here until it is merged.
type View struct {
	opinions
	detector *Detector
	busyFor  time.Duration

	probed, followed []member.ID
	answers          []answerTime
	ownCalls         lateness
}

type answerTime struct {
	from member.ID
	took time.Duration
}

// NewView makes a lane's view.
func (d *Detector) NewView() *View { return &View{opinions: d, detector: d} }

// Read has the view go by the Detector, or by a twin of it.
func (v *View) Read(d *Detector) { v.opinions, v.detector = d, d }

// UpdateTwin makes a shallow copy for a detached lane, which is given the other parts' twins.
func (d *Detector) UpdateTwin(to *Detector, t *turn.Turns, links *frames.Links, keeper *clustertime.Keeper, geography Geography) {
	peers, troubled := d.peers.UpdateTwin(to.peers, t), to.troubled[:0]
	for _, p := range d.troubled {
		troubled = append(troubled, peers.Peek(p.id))
	}
	*to = *d
	to.turns, to.links, to.time, to.Geography, to.peers, to.troubled = t, links, keeper, geography, peers, troubled
}

// Merge acts on what a lane has found.
func (d *Detector) Merge(v *View) {
	if v.busyFor > 0 {
		d.AnnounceBusy(v.busyFor)
		v.busyFor = 0
	}
	for _, id := range v.probed {
		d.Probe(id)
	}
	for _, id := range v.followed {
		d.follow(id)
	}
	for _, a := range v.answers {
		d.noteAnswer(a.from, a.took)
	}
	d.ownCalls = lateness{d.ownCalls.answers + v.ownCalls.answers, d.ownCalls.late + v.ownCalls.late}
	v.probed, v.followed, v.answers, v.ownCalls = v.probed[:0], v.followed[:0], v.answers[:0], lateness{}
}

// Probe has the node find out whether a peer is up.
func (v *View) Probe(id member.ID) { v.probed = append(v.probed, id) }

// Follow has this node warned if a peer falls silent in the next few seconds. It is cheap to repeat.
func (v *View) Follow(id member.ID) { v.followed = append(v.followed, id) }

// NoteAnswer hears how long a peer has kept a call waiting.
func (v *View) NoteAnswer(id member.ID, took time.Duration) {
	v.answers = append(v.answers, answerTime{id, took})
}

// NoteCall hears that a player's call has ended at this, its entry.
func (v *View) NoteCall(late bool) { v.ownCalls.noteAnswer(late) }

// Regional reports whether this node is one.
func (v *View) Regional() bool { return v.detector.Regional }

// Verdicts counts the times that a peer has been found down.
func (v *View) Verdicts() uint64 { return v.detector.Verdicts }

// Neighbours lists this node's, nearest first.
func (v *View) Neighbours() []member.ID { return v.detector.Geography.Neighbours() }

// Audience lists the nodes that are likeliest to share groups with one, nearest first.
func (v *View) Audience(of member.ID) []member.ID { return v.detector.Geography.Audience(of) }

// Between is the expected round trip between two nodes.
func (v *View) Between(a, b member.ID) time.Duration { return v.detector.Geography.RoundTrip(a, b) }
