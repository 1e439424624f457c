package rollback

import (
	"slices"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
)

// A disk that is behind its watermark has gone back for certain, though no peer may know. That is harmless while the others
// are sound, since whoever relied on it would expose it. So it takes no word from peers that have gone back with it, if they are most of a group.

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

// tickWentBack ends the matter once every fellow voter has vouched.
func (g *Guard) tickWentBack() {
	if g.wentBack && !slices.ContainsFunc(g.peers.All, func(p *peer) bool { return p.met && !p.diskless && !g.hasVouched(p.id) }) {
		g.setWentBack(false)
	}
}

// distrusts reports whether a peer's vouch is worth nothing.
func (g *Guard) distrusts(p *peer, v *vouch) bool {
	if p.wentBack = v.wentBack; !g.wentBack || !p.wentBack || p.vouched || mutant.On("disks that know they went back vouch for each other") {
		p.distrusted = false
	} else if !p.distrusted {
		p.distrusted = slices.ContainsFunc(g.peers.All, func(other *peer) bool { return other.distrusted }) || // which spares a search for each
			g.OldDisks.MostOfAGroup(func(voter state.VoterID) bool {
				return voter.Node == g.self || g.peers.Peek(voter.Node).wentBack && !g.Retired(voter.Node, voter.Incarnation)
			})
		if p.distrusted {
			g.turns.Log.Error("this node's disk and a peer's were both put back, so their groups may have lost writes, and are stopped: "+
				"to accept the loss, see `tagalong accept-loss --help`", "peer", g.net.Name(p.id))
		}
	}
	return p.distrusted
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
