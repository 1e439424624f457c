package placement

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func approach(l *stage.Loaded, entry *sim.Machine, p *stage.Player) {
	entry.Process.Post(func() { entry.Process.Node.Approach(p.Group, p.Session, call.Caller{}) })
}

func TestOnlyABusyGroupGoesBackAfterAnOutage(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-12", 1)
	l.Must(t, func() {
		cell := l.Edges[len(l.Edges)-1]
		quiet, busy := l.Players[cell][0], l.Players[cell][1]
		back := stage.CutOff(l.Town, cell)
		l.Pass(time.Second)
		l.CallEach(append(slices.Repeat([]*stage.Player{busy}, 12), quiet), l.Standby(cell), "add", 2*time.Second)
		back()
		l.Pass(3 * time.Second)
		approach(l, cell, quiet)
		approach(l, cell, busy)
		l.Pass(2 * time.Second)
		for i, p := range []*stage.Player{busy, quiet} {
			forwarded := 0
			for forwarded < 20 && l.AnswerTo(cell, p.Group, "add").Node != cell.Name {
				forwarded++
			}
			if forwarded < 2*i || forwarded > 3*i {
				l.Failf("group %d is back after %d calls", i, forwarded)
			}
		}
	})
}

func TestOnlyANearOwnerIsSparedRepeatedApproaches(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-12", 1)
	l.Must(t, func() {
		owner := l.Edges[len(l.Edges)-1]
		far := slices.MaxFunc(l.Edges, func(a, b *sim.Machine) int {
			return int(l.City.RoundTrip(a.Profile, owner.Profile) - l.City.RoundTrip(b.Profile, owner.Profile))
		})
		sent := func(entry *sim.Machine, p *stage.Player) uint64 {
			before := stage.Status(owner).Messages["call"]
			for range 10 {
				approach(l, entry, p)
				l.Pass(400 * ms)
			}
			return stage.Status(owner).Messages["call"] - before
		}
		p := l.Players[owner][0]
		l.Demand("move", func(at *node.Node, done func(*call.Error)) { at.Move(p.Group, owner.Name, done) }) // which holds it there
		first, afar := sent(l.Standby(owner), p), sent(far, p)
		l.Pass(30 * time.Second)
		if later := sent(l.Standby(owner), p); first != 2 || later != 2 || afar < 10 {
			l.Failf("of ten approaches, %d and later %d are passed on from next door, and %d from afar", first, later, afar)
		}
	})
}

func TestATeamsEntriesAreToldOfItsMove(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-12-dense", 1)
	l.Must(t, func() {
		l.Demand("deploy", sim.Deployment("score", 0))
		team := stage.Named("score", "team")
		owner := l.ByName[l.AnswerTo(l.Edges[0], team, "add").Node]
		back := stage.CutOff(l.Town, owner)
		l.Pass(time.Second)
		for _, entry := range l.Edges {
			if entry != owner {
				l.AnswerTo(entry, team, "add")
			}
		}
		back()
		l.Pass(3 * time.Second)
		l.AnswerTo(owner, team, "add")
		l.Pass(time.Second)
		for _, entry := range l.Edges {
			if reply := l.AnswerTo(entry, team, "add"); reply.Path != 0 || reply.Node != owner.Name {
				l.Failf("a write at %s takes the path %v to %s", entry.Name, reply.Path, reply.Node)
			}
		}
	})
}

func TestTheShortCutAllowsForSyncs(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-12-dense-2ms", 1)
	owner := l.Edges[len(l.Edges)-1]
	usual := owner.DiskLag
	l.Must(t, func() {
		for i, c := range []struct {
			method string
			lag    time.Duration
			cuts   bool
		}{{"add", -ms / 2, false}, {"count", ms, false}, {"add", ms, true}} {
			owner.DiskLag = usual + c.lag
			l.CallEach(l.Players[owner][3:], owner, "add", time.Second) // by which it learns how long a sync takes
			l.Pass(time.Second)
			before := stage.Status(l.Standby(owner)).Messages["offer"]
			if l.AnswerTo(l.Standby(owner), l.Players[owner][i].Group, c.method); stage.Status(l.Standby(owner)).Messages["offer"] > before != c.cuts {
				l.Failf("from next door, not so: %+v", c)
			}
		}
	})
}
