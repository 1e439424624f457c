package rollback

import (
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/version"
)

// knowledge is the methods of a Guard that change nothing.
type knowledge interface {
	Retired(id member.ID, incarnation uint32) bool
	Lost(id member.ID, incarnation uint32) bool
	Empty(member.ID) bool
	Forgetful(state.VoterID) bool
	PutBack(beside member.ID) []member.ID
	Losses() uint64
	SharesWith(member.ID) bool
	Awaited() []string

	Excuse(member.ID) Excuse
	Attests(state.VoterID, Excuse) bool
	Unexcused() []string
	ForgottenPromises() []UnconfirmedWrite

	UncleanStarts() uint32
	UncleanStartsAt(catalog uint64) (count uint32, known bool)
	WholeAtStop(confirmed uint32) bool
	Lineage() uint64
	LineageInDoubt() bool
	HistoryAt(version.Cluster) state.History
}

// A View is a lane's access to the Guard. What the lane relies on waits here, and must be merged
// before the lane's messages leave, before a sync starts, and before the guard testifies to anyone.
type View struct {
	knowledge
	guard     *Guard
	lane      *turn.Agenda
	witnessed turn.Mark // the lane's

	witnesses         []frames.Sender
	unheeded          []frames.Sender
	unconfirmedWrites []markedUnconfirmed
	promises          lanePromises
	met               []state.VoterID
	asked             []member.ID
	surveyed          bool
	condemned         string // the reason
}

type markedUnconfirmed struct {
	UnconfirmedWrite
	mark turn.Mark
}

// NewView makes a lane's view.
func (g *Guard) NewView(lane *turn.Agenda) *View {
	v := &View{knowledge: g, guard: g, lane: lane}
	g.views = append(g.views, v)
	return v
}

// Read has the view go by the Guard, or by a twin of it.
func (v *View) Read(g *Guard) { v.knowledge, v.guard = g, g }

// UpdateTwin makes a shallow copy for a detached lane, which is given the other parts' twins.
func (g *Guard) UpdateTwin(to *Guard, t *turn.Turns, net Network) {
	peers := g.peers.UpdateTwin(to.peers, t)
	*to = *g
	to.turns, to.net, to.peers = t, net, peers
}

// Merge takes on what a lane relies on.
func (g *Guard) Merge(v *View) {
	for _, from := range v.witnesses {
		g.witness(from)
	}
	for i := range v.unconfirmedWrites {
		g.unconfirmed(&v.unconfirmedWrites[i].UnconfirmedWrite, v.unconfirmedWrites[i].mark)
	}
	g.logPromises(&v.promises)
	for _, voter := range v.met {
		g.meet(voter.Node, voter.Incarnation)
	}
	for _, id := range v.asked {
		g.VouchedBy(id)
	}
	v.witnesses, v.unconfirmedWrites = v.witnesses[:0], v.unconfirmedWrites[:0]
	v.met, v.asked = v.met[:0], v.asked[:0]
}

// Conclude acts on what a lane has found. It follows the Merge of every lane, since it may testify.
func (g *Guard) Conclude(v *View) {
	for _, from := range v.unheeded {
		g.heed(from)
	}
	if v.unheeded = v.unheeded[:0]; v.surveyed && g.SurveyDue() {
		if !slices.ContainsFunc(g.views, func(each *View) bool { return each.lane.Detached() || each.SurveyDue() }) || mutant.On("one lane ends the survey of all") {
			g.endSurvey()
		}
	}
	if v.condemned != "" {
		g.OnOldDisk(v.condemned)
	}
}

// Incarnation is this disk's, or zero until the node has joined.
func (v *View) Incarnation() uint32 { return v.guard.Incarnation }

// Leaving reports whether the node has called the roll, and will stop.
func (v *View) Leaving() bool { return v.guard.Leaving }

// Introduced is that of Guard.
func (v *View) Introduced() bool { return v.guard.introduced() }

// Admits reports whether a sender's votes count.
func (v *View) Admits(from frames.Sender) bool {
	admitted, news := v.guard.judge(from)
	if news {
		v.unheeded = append(v.unheeded, from)
	}
	return admitted
}

// StillAdmits is Admits for a message that was kept for later. If it is refused its run is over, so nobody is to be told.
func (v *View) StillAdmits(from frames.Sender) bool {
	if mutant.On("each refused message is answered") {
		return v.Admits(from)
	}
	admitted, _ := v.guard.judge(from)
	return admitted
}

// Meet remembers, for later runs, that a peer votes in a group with this node, and reports whether it has vouched or been retired.
func (v *View) Meet(id member.ID, incarnation uint32) bool {
	g := v.guard
	stranger, awaited := id != g.self && !g.peers.Peek(id).met, g.awaits(id, incarnation)
	if stranger {
		v.witnessed = v.lane.Unsynced()
	}
	if stranger || awaited {
		v.met = append(v.met, state.VoterID{Node: id, Incarnation: incarnation})
	}
	return !awaited
}

// VouchedBy reports whether the peer has found nothing wrong with this disk, and has it asked if it has yet to.
func (v *View) VouchedBy(id member.ID) bool {
	vouched := v.guard.hasVouched(id)
	if !vouched {
		v.asked = append(v.asked, id)
	}
	return vouched
}

// Witness stores how far the sender's disk had got. Whatever relies on its message must await Witnessed.
func (v *View) Witness(from frames.Sender) {
	g := v.guard
	if t := &g.peers.Peek(from.ID).storedCount; from.ID != g.self && (from.Incarnation > t.incarnation || from.Synced > t.mark) {
		v.witnesses, v.witnessed = append(v.witnesses, from), v.lane.Unsynced()
	}
}

// Witnessed is the lane's mark that covers all stored count: Witness and Meet add nothing that the guard has from another lane.
func (v *View) Witnessed() turn.Mark {
	return max(v.witnessed, mutant.Zero("a lane awaits only its own stored counts", v.lane.Own(v.guard.witnessed)))
}

// KeepUnconfirmed stores an unconfirmed write, with this turn's writes, until a stored count shows that the voter's disk has reached a mark.
func (v *View) KeepUnconfirmed(unconfirmed UnconfirmedWrite, until turn.Mark) {
	v.unconfirmedWrites, v.witnessed = append(v.unconfirmedWrites, markedUnconfirmed{unconfirmed, until}), v.lane.Unsynced()
}

// PromiseEarly reports whether the lane may now tell of a promise that the disk will hold only from its mark.
func (v *View) PromiseEarly(promise UnconfirmedWrite, mark turn.Mark) bool {
	return v.guard.mayPromiseEarly() && (mark <= v.lane.Synced() || v.promises.take(&promise, v.lane))
}

// SurveyDue reports whether some of the lane's idle voters may have yet to be confirmed.
func (v *View) SurveyDue() bool { return v.guard.SurveyDue() && !v.surveyed }

// EndSurvey says that all of them have been confirmed.
func (v *View) EndSurvey() { v.surveyed = true }

// Condemn has the node give up its disk.
func (v *View) Condemn(reason string) { v.condemned = reason }

// Condemned reports whether the lane has called Condemn.
func (v *View) Condemned() bool { return v.condemned != "" }
