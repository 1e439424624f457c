package consensus

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/turn"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestOnlyACallWithNoTimeToSpareRingsItsOwner(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-6-2ms", 1)
	l.Must(t, func() {
		owner := l.Edges[2] // which keeps its own cell's groups
		near, far := l.Standby(owner), owner
		for _, m := range l.Edges {
			if l.City.RoundTrip(m.Profile, owner.Profile) > l.City.RoundTrip(far.Profile, owner.Profile) {
				far = m
			}
		}
		for i, c := range []struct {
			entry        *sim.Machine
			dozes, rings bool
		}{{near, true, false}, {far, true, true}, {far, false, false}} {
			sim.Ask(owner.Process, func(n *node.Node) bool { n.SetPace(true, c.dozes); return true })
			write := func(p *stage.Player) {
				l.Send(c.entry, call.Request{Group: p.Group, Method: "add", Argument: []byte(`{"key":"n","n":1}`), Session: p.Session}, func(call.Reply) {})
			}
			write(l.Players[owner][2*i]) // whose answer says whether the owner dozes
			l.Pass(time.Second)
			before := c.entry.Process.BulkSent
			write(l.Players[owner][2*i+1])
			if l.Pass(5 * ms); c.entry.Process.BulkSent > before != c.rings {
				l.Failf("in case %d the entry sent %d bulk frames", i, c.entry.Process.BulkSent-before)
			}
		}
	})
}

func TestOnlyTheCloseNeighboursOfAnEdgeThatIsOutAllowForItsPlayersDetour(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-18", 1)
	l.Must(t, func() {
		allows := func(m *sim.Machine) bool { return sim.Ask(m.Process, (*node.Node).Allowance) < call.UsualAllowance }
		out, standby := l.Edges[0], l.Standby(l.Edges[0])
		resume := out.Pause()
		l.Pass(5 * time.Second)
		count := 0
		for _, m := range l.Edges[1:] {
			if allows(m) {
				count++
			}
		}
		if !allows(standby) || count > 7 {
			l.Failf("%d edges allow for it, and the standby does: %v", count, allows(standby))
		}
		resume()
		if l.Pass(5 * time.Second); allows(standby) {
			l.Failf("the standby still allows for it")
		}
	})
}

func TestABirthRingsItsVotersAndALaterWriteDoesNot(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-6-dense", 1)
	l.Must(t, func() {
		for _, m := range l.Edges {
			m.Process.Node.SetPace(true, true)
		}
		cell, p := l.Edges[0], &stage.Player{Group: stage.Named("kv", "newborn")}
		l.Call(l.Players[cell][0], cell, "add", func(time.Duration) {}) // whose acks say that the voters doze
		l.Pass(time.Second)
		for _, birth := range []bool{true, false} {
			alert, rang, answered := false, false, false
			l.Call(p, cell, "add", func(time.Duration) { answered = true })
			for !answered {
				before := cell.Process.BulkSent
				l.Pass(ms / 10)
				if sim.Ask(cell.Process, (*node.Node).SkipsGap) && !alert {
					alert, rang = true, cell.Process.BulkSent > before
				}
			}
			if alert != birth || rang != birth {
				l.Failf("birth: %v; the owner was alert: %v, and rang: %v", birth, alert, rang)
			}
			l.Pass(time.Second)
		}
	})
}

func TestAnEntryWhoseClientsWaitOutGapsHurriesSooner(t *testing.T) {
	t.Parallel()
	for name, waitOut := range map[string]bool{"far-6": true, "far-6-2ms": false} {
		l := stage.NewLoaded(name, 1)
		l.Must(t, func() {
			if unread := sim.Ask(l.Edges[2].Process, (*node.Node).Unread); unread >= turn.Gap != waitOut {
				l.Failf("in %s, calls are taken to have lain unread for %v", name, unread)
			}
		})
	}
}

func TestAfterABidOnlyItsCandidateGoesOnUnpaced(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-12-dense", 1)
	l.Must(t, func() {
		cell := l.Edges[len(l.Edges)-1]
		defer cell.Pause()()
		l.Pass(2 * time.Second)
		l.Call(l.Players[cell][0], l.Standby(cell), "add", func(time.Duration) {})
		l.Pass(50 * ms)
		for _, m := range l.Edges[:len(l.Edges)-1] {
			if unpaced := sim.Ask(m.Process, (*node.Node).Gap) == 0; unpaced != (m == l.Standby(cell)) {
				l.Failf("%s is unpaced: %v", m.Name, unpaced)
			}
		}
	})
}
