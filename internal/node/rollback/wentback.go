package rollback

import (
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
)

// A disk that is behind its watermark has gone back for certain, though no peer may know. That is harmless while the others
// are sound, since whoever relied on it would expose it. So it takes no word from peers that have gone back with it or are empty, if they are most of a group.

// OldDisks is what a Guard asks of its node about that.
type OldDisks interface {
	// MostOfAGroup reports whether some disks are a majority of any group that this node votes in.
	MostOfAGroup(among func(state.VoterID) bool) bool
}

func (g *Guard) openWentBack() {
	if note := g.turns.OldDiskNote; note != nil {
		g.wentBack, g.history = note.WentBack(), state.HistoryOf(note.Stamp())
	}
}

func (g *Guard) setWentBack(wentBack bool) {
	if note := g.turns.OldDiskNote; note != nil && wentBack != g.wentBack {
		g.wentBack = wentBack
		note.SetWentBack(wentBack && !mutant.On("a restart hides that a disk went back"))
	}
}

// tickWentBack ends the matter once every fellow voter has vouched, and has answered the survey.
func (g *Guard) tickWentBack() {
	if g.wentBack && !g.SurveyDue() && !slices.ContainsFunc(g.peers.All, func(p *peer) bool { return p.met && !p.diskless && !g.hasVouched(p.id) }) {
		g.setWentBack(false)
	}
}

// PutBack lists the disks that may lack what only a peer's holds: this one, if it went back and has yet to hear that peer out, and those that say the same.
func (g *Guard) PutBack(beside member.ID) (nodes []member.ID) {
	if !g.wentBack || g.peers.Peek(beside).vouchedBy.disk > 0 && !g.SurveyDue() {
		return nil
	}
	for _, p := range g.peers.All {
		if p.wentBack {
			nodes = append(nodes, p.id)
		}
	}
	return append(nodes, g.self)
}

// Forgetful reports whether a voter's disk can't speak for its votes, as far as one that went back knows: it did too, or is empty or retired.
// It takes a majority of those to lose a write.
func (g *Guard) Forgetful(voter state.VoterID) bool {
	return g.wentBack && (voter.Node == g.self || g.peers.Peek(voter.Node).forgetful() || g.Retired(voter.Node, voter.Incarnation))
}

func (p *peer) forgetful() bool {
	return p.wentBack || p.empty && !mutant.On("an empty disk vouches for those that went back")
}

// outnumbering is the last search for a group that has a majority of forgetful disks.
type outnumbering struct {
	among  []string
	losses uint64
	found  bool
}

// distrusts reports whether a peer's vouch is worth nothing.
func (g *Guard) distrusts(p *peer, v *vouch) bool {
	p.wentBack = v.wentBack
	suspect := g.wentBack && p.forgetful() && !p.vouched && !mutant.On("disks that know they went back vouch for each other")
	distrusted := suspect && g.outnumbered()
	if distrusted && !p.distrusted {
		g.turns.Log.Error("this node's disk was put back, and a peer's was too or is empty, so their groups may have lost writes, and are stopped: "+
			"mount any volume that is missing, or see `tagalong accept-loss --help`", "peer", g.net.Name(p.id))
	}
	p.distrusted = distrusted
	return distrusted
}

func (g *Guard) outnumbered() bool {
	if among, last := g.names((*peer).forgetful), &g.outnumbering; !slices.Equal(among, last.among) || g.losses != last.losses {
		*last = outnumbering{among, g.losses, g.OldDisks.MostOfAGroup(g.Forgetful)}
	}
	return g.outnumbering.found
}

// WentBackWith lists the peers whose word is refused for that.
func (g *Guard) WentBackWith() []string {
	return g.names(func(p *peer) bool { return p.distrusted && !p.diskless })
}

// History names the one that a folder belongs to, by the stamp with which an operator has last accepted a loss.
// Nodes of two histories must exchange no frame: each would show the other's disk to be old.
func History(stamp string) string {
	return mutant.Zero("a node is heard from before an accepted loss", stamp)
}

// HistoryAt gives the one that headers and cursors name. They can name none before version.Fourth.
func (g *Guard) HistoryAt(cluster version.Cluster) state.History {
	if cluster < version.Fourth {
		return 0
	}
	return g.history
}

// Confusable reports whether groups can't tell two stamps apart.
func Confusable(a, b string) bool { return state.HistoryOf(a) == state.HistoryOf(b) }
