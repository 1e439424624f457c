package sim

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/turn"
)

func TestOnlyACallWithNoTimeToSpareRingsItsOwner(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-6-2ms", 1)
	l.must(t, func() {
		owner := l.edges[2] // which keeps its own cell's groups
		near, far := l.standby(owner), owner
		for _, m := range l.edges {
			if l.city.RoundTrip(m.Profile, owner.Profile) > l.city.RoundTrip(far.Profile, owner.Profile) {
				far = m
			}
		}
		for i, c := range []struct {
			entry        *machine
			dozes, rings bool
		}{{near, true, false}, {far, true, true}, {far, false, false}} {
			ask(owner.process, func(n *node.Node) bool { n.SetPace(true, c.dozes); return true })
			write := func(p *player) {
				l.send(c.entry, call.Request{Group: p.group, Method: "add", Argument: []byte(`{"key":"n","n":1}`), Session: p.session}, func(call.Reply) {})
			}
			write(l.players[owner][2*i]) // whose answer says whether the owner dozes
			l.pass(time.Second)
			before := c.entry.process.bulkSent
			write(l.players[owner][2*i+1])
			if l.pass(5 * ms); c.entry.process.bulkSent > before != c.rings {
				l.failf("in case %d the entry sent %d bulk frames", i, c.entry.process.bulkSent-before)
			}
		}
	})
}

func TestOnlyTheCloseNeighboursOfAnEdgeThatIsOutAllowForItsPlayersDetour(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-18", 1)
	l.must(t, func() {
		allows := func(m *machine) bool { return ask(m.process, (*node.Node).Allowance) < call.UsualAllowance }
		out, standby := l.edges[0], l.standby(l.edges[0])
		resume := out.pause()
		l.pass(5 * time.Second)
		count := 0
		for _, m := range l.edges[1:] {
			if allows(m) {
				count++
			}
		}
		if !allows(standby) || count > 7 {
			l.failf("%d edges allow for it, and the standby does: %v", count, allows(standby))
		}
		resume()
		if l.pass(5 * time.Second); allows(standby) {
			l.failf("the standby still allows for it")
		}
	})
}

func TestABirthRingsItsVotersAndALaterWriteDoesNot(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-6-dense", 1)
	l.must(t, func() {
		for _, m := range l.edges {
			m.process.node.SetPace(true, true)
		}
		cell, p := l.edges[0], &player{group: named("kv", "newborn")}
		l.call(l.players[cell][0], cell, "add", func(time.Duration) {}) // whose acks say that the voters doze
		l.pass(time.Second)
		for _, birth := range []bool{true, false} {
			alert, rang, answered := false, false, false
			l.call(p, cell, "add", func(time.Duration) { answered = true })
			for !answered {
				before := cell.process.bulkSent
				l.pass(ms / 10)
				if ask(cell.process, (*node.Node).SkipsGap) && !alert {
					alert, rang = true, cell.process.bulkSent > before
				}
			}
			if alert != birth || rang != birth {
				l.failf("birth: %v; the owner was alert: %v, and rang: %v", birth, alert, rang)
			}
			l.pass(time.Second)
		}
	})
}

func TestAnEntryWhoseClientsWaitOutGapsHurriesSooner(t *testing.T) {
	t.Parallel()
	for name, waitOut := range map[string]bool{"far-6": true, "far-6-2ms": false} {
		l := newLoaded(name, 1)
		l.must(t, func() {
			if unread := ask(l.edges[2].process, (*node.Node).Unread); unread >= turn.Gap != waitOut {
				l.failf("in %s, calls are taken to have lain unread for %v", name, unread)
			}
		})
	}
}

func TestAfterABidOnlyItsCandidateGoesOnUnpaced(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-12-dense", 1)
	l.must(t, func() {
		cell := l.edges[len(l.edges)-1]
		defer cell.pause()()
		l.pass(2 * time.Second)
		l.call(l.players[cell][0], l.standby(cell), "add", func(time.Duration) {})
		l.pass(50 * ms)
		for _, m := range l.edges[:len(l.edges)-1] {
			if unpaced := ask(m.process, (*node.Node).Gap) == 0; unpaced != (m == l.standby(cell)) {
				l.failf("%s is unpaced: %v", m.Name, unpaced)
			}
		}
	})
}
