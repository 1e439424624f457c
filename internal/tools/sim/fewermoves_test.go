package sim

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
)

func (l *loaded) approach(entry *machine, p *player) {
	entry.process.post(func() { entry.process.node.Approach(p.group, p.session, call.Caller{}) })
}

// answerTo makes a call with no session.
func (l *loaded) answerTo(entry *machine, g call.Group, method string) (reply call.Reply) {
	l.send(entry, call.Request{Group: g, Method: method, Argument: []byte(`{"key":"n","n":1}`)}, func(r call.Reply) { reply = r })
	if l.pass(300 * ms); reply.Node == "" || reply.Err != nil {
		l.failf("%s at %s gets %+v", method, entry.Name, reply)
	}
	return reply
}

func TestOnlyABusyGroupGoesBackAfterAnOutage(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-12", 1)
	l.must(t, func() {
		cell := l.edges[len(l.edges)-1]
		quiet, busy := l.players[cell][0], l.players[cell][1]
		back := cutOff(l.town, cell)
		l.pass(time.Second)
		l.callEach(append(slices.Repeat([]*player{busy}, 12), quiet), l.standby(cell), "add", 2*time.Second)
		back()
		l.pass(3 * time.Second)
		l.approach(cell, quiet)
		l.approach(cell, busy)
		l.pass(2 * time.Second)
		for i, p := range []*player{busy, quiet} {
			forwarded := 0
			for forwarded < 20 && l.answerTo(cell, p.group, "add").Node != cell.Name {
				forwarded++
			}
			if forwarded < 5*i || forwarded > 11*i {
				l.failf("group %d is back after %d calls", i, forwarded)
			}
		}
	})
}

func TestOnlyANearOwnerIsSparedRepeatedApproaches(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-12", 1)
	l.must(t, func() {
		owner := l.edges[len(l.edges)-1]
		far := slices.MaxFunc(l.edges, func(a, b *machine) int {
			return int(l.city.RoundTrip(a.Profile, owner.Profile) - l.city.RoundTrip(b.Profile, owner.Profile))
		})
		sent := func(entry *machine, p *player) uint64 {
			before := owner.status().Messages["call"]
			for range 10 {
				l.approach(entry, p)
				l.pass(400 * ms)
			}
			return owner.status().Messages["call"] - before
		}
		p := l.players[owner][0]
		l.demand("move", func(at *node.Node, done func(*call.Error)) { at.Move(p.group, owner.Name, done) }) // which holds it there
		first, afar := sent(l.standby(owner), p), sent(far, p)
		l.pass(30 * time.Second)
		if later := sent(l.standby(owner), p); first != 2 || later != 2 || afar < 10 {
			l.failf("of ten approaches, %d and later %d are passed on from next door, and %d from afar", first, later, afar)
		}
	})
}

func TestATeamsEntriesAreToldOfItsMove(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-12-dense", 1)
	l.must(t, func() {
		l.demand("deploy", deployment("score", 0))
		team := named("score", "team")
		owner := l.byName[l.answerTo(l.edges[0], team, "add").Node]
		back := cutOff(l.town, owner)
		l.pass(time.Second)
		for _, entry := range l.edges {
			if entry != owner {
				l.answerTo(entry, team, "add")
			}
		}
		back()
		l.pass(3 * time.Second)
		l.answerTo(owner, team, "add")
		l.pass(time.Second)
		for _, entry := range l.edges {
			if reply := l.answerTo(entry, team, "add"); reply.Path != 0 || reply.Node != owner.Name {
				l.failf("a write at %s takes the path %v to %s", entry.Name, reply.Path, reply.Node)
			}
		}
	})
}

func TestTheShortCutAllowsForGapsAndSyncs(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-12-dense-2ms", 1)
	owner := l.edges[len(l.edges)-1]
	owner.diskLag -= ms / 2 // or an unpaced write's way is within the jitter of a long one
	l.must(t, func() {
		for i, c := range []struct {
			method      string
			paced, cuts bool
		}{{"add", false, false}, {"count", true, false}, {"add", true, true}} {
			ask(owner.process, func(n *node.Node) bool { n.SetPace(c.paced, false); return true })
			before := l.standby(owner).status().Messages["offer"]
			if l.answerTo(l.standby(owner), l.players[owner][i].group, c.method); l.standby(owner).status().Messages["offer"] > before != c.cuts {
				l.failf("from next door, not so: %+v", c)
			}
		}
	})
}
