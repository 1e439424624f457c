package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/session"
	"tagalong/internal/wire"
)

// sum adds up one of the nodes' counts by cause.
func (l *loaded) sum(of func(service.Status) map[string]uint64) map[string]uint64 {
	sum := map[string]uint64{}
	for _, m := range l.machines {
		for cause, n := range of(m.status()) {
			sum[cause] += n
		}
	}
	return sum
}

func takeoversByCause(s service.Status) map[string]uint64 { return s.TakeoversByCause }
func falseVerdicts(s service.Status) map[string]uint64    { return s.FalseVerdictsByCause }

// stallBusy pauses an edge that has a pulse.
func (l *loaded) stallBusy(cell *machine, length time.Duration) {
	stop := l.offer([]*machine{cell}, 500, func(*machine, time.Duration) {})
	l.pass(time.Second)
	stop()
	l.pass(20 * ms)
	resume := cell.pause()
	l.pass(length)
	resume()
	l.pass(time.Second)
}

func TestVerdictsAndTakeoversAreCountedByCause(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-6-dense-2ms", 1)
	l.must(t, func() {
		cell, want := l.edges[0], l.sum(takeoversByCause)
		players := l.populate(cell, 3)
		l.stallBusy(cell, 60*ms)
		standby := l.standby(cell).status()
		if standby.VerdictsByCause["pulse"] != 1 || standby.FalseVerdictsByCause["pulse"] != 1 || l.sum(falseVerdicts)["warning"] == 0 {
			l.failf("a stall gave the standby the verdicts %v, and all nodes the false ones %v", standby.VerdictsByCause, l.sum(falseVerdicts))
		}
		wereFalse, resume := l.sum(falseVerdicts), cell.pause()
		l.pass(time.Second)
		l.callEach(players, l.standby(cell), "add", time.Second)
		resume()
		l.pass(time.Second)
		if want["call"] += 3; !maps.Equal(l.sum(takeoversByCause), want) || !maps.Equal(l.sum(falseVerdicts), wereFalse) {
			l.failf("after an outage, takeovers are %v and false verdicts %v; want %v and %v", l.sum(takeoversByCause), l.sum(falseVerdicts), want, wereFalse)
		}
	})
}

// voters gives the nodes of a player's group, in their order of succession.
func (l *loaded) voters(p *player) (voters []*machine) {
	token, err := session.Parse(p.session)
	if err != nil {
		l.failf("%v", err)
	}
	for _, id := range token.Route.Voters {
		voters = append(voters, l.machines[slices.IndexFunc(l.machines, func(m *machine) bool { return member.IDOf(m.Name) == id })])
	}
	return voters
}

// mustBeOnTime allows a write what the radio and the way to a standby leave.
func (l *loaded) mustBeOnTime(p *player, entry *machine) {
	if took := l.callEach([]*player{p}, entry, "add", 0)[0]; took > 17*ms {
		l.failf("the call takes %v", took)
	}
}

func TestABidPrefersAVoterThatWasLateToARegional(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-6-dense-2ms", 1)
	l.must(t, func() {
		players := l.populate(l.edges[0], 2)
		voters := l.voters(players[1])
		defer voters[0].pause()()
		l.pass(time.Second)
		ask(voters[1].process, func(n *node.Node) bool { n.SetPace(true, false); return true })
		for _, m := range voters[1:4] {
			m.diskLag = 3 * ms
		}
		l.callEach(l.players[voters[1]], voters[1], "add", time.Second)
		l.after(18*ms, voters[3].pause())
		l.call(players[0], voters[1], "add", func(time.Duration) {})
		l.callEach(l.players[voters[1]][:25], voters[1], "count", 25*ms) // a hedge needs turns
		l.mustBeOnTime(players[1], voters[1])
	})
}

func TestATakeoverIsOnTimeThoughAVoterMissedTheLastWrite(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-6-dense-2ms", 1)
	l.must(t, func() {
		for _, writes := range []int{1, 60} { // for a snapshot, and for steps
			p := l.populate(l.edges[0], 1)[0]
			l.callEach(slices.Repeat([]*player{p}, writes), l.edges[0], "add", time.Second)
			voters, s := l.voters(p), &stage{world: l.world}
			s.drop(voters[0], voters[2], wire.Update)
			s.drop(voters[0], voters[3], wire.Update)
			l.call(p, voters[0], "add", func(time.Duration) {})
			l.pass(3 * ms)
			resume := voters[0].pause()
			l.pass(time.Second)
			l.mustBeOnTime(p, voters[1])
			s.heal()
			resume()
			l.pass(3 * time.Second)
		}
	})
}

func TestRenewalsTakeNothingFromAnOwnerThatStalls(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-6-dense-2ms", 1)
	l.must(t, func() {
		g, c := l.addGroup(bounded.function, bounded.level), l.newClient(l.edges[0])
		c.mustSave(c.invent(g, true))
		s, before := &stage{world: l.world, g: g}, l.counts()
		for range 12 { // a stall meets one renewal in a few
			cell := l.byName[c.must(s.put(), l.edges[0], time.Second).Node]
			l.mustServeLocally(g, l.standby(cell))
			l.pass(l.upTo(time.Second))
			l.stallBusy(cell, 160*ms)
			l.pass(20 * time.Second) // for the caution to pass
		}
		if after := l.counts(); after.takeovers > before.takeovers || after.verdicts < before.verdicts+12 {
			l.failf("%d verdicts, and the takeovers %v", after.verdicts-before.verdicts, l.sum(takeoversByCause))
		}
	})
}

func TestAStallBesideAnOutageReplacesNoVoter(t *testing.T) {
	t.Parallel()
	l := newLoaded("far-9-dense-2ms", 1)
	l.must(t, func() {
		p := l.populate(l.edges[0], 1)[0]
		voters := l.voters(p)
		defer voters[1].pause()()
		busy := func(length time.Duration) {
			for at := time.Duration(0); at < length; at += 10 * ms {
				l.after(at, func() { l.call(p, voters[0], "add", func(time.Duration) {}) })
			}
		}
		busy(2 * time.Second)
		if l.stallBusy(voters[2], 120*ms); !slices.Equal(l.voters(p), voters) || l.sum(falseVerdicts)["warning"] == 0 {
			l.failf("the voters have changed, or there was no verdict: %v", l.sum(falseVerdicts))
		}
		defer voters[2].pause()()
		busy(time.Second)
		if l.pass(1100 * ms); slices.Equal(l.voters(p), voters) {
			l.failf("a second outage has changed no voter")
		}
	})
}

// BenchmarkStandby times a cell's calls at its standby, once the outage is known: each group's first, which takes it over, and its second.
func BenchmarkStandby(b *testing.B) {
	l := newLoaded("far-9-dense-2ms", 1)
	took := map[string][]time.Duration{}
	l.must(b, func() {
		for _, cell := range l.edges {
			others := slices.DeleteFunc(slices.Clone(l.edges), func(m *machine) bool { return m == cell })
			resume := cell.pause()
			l.pass(time.Second)
			stop := l.offer(others, 300, func(entry *machine, d time.Duration) {
				if entry != cell {
					took["others"] = append(took["others"], d)
				}
			})
			for _, which := range []string{"first", "second"} {
				took[which] = append(took[which], l.callEach(l.players[cell], l.standby(cell), "add", 1300*ms)...)
			}
			stop()
			resume()
			l.pass(3 * time.Second)
			l.callEach(slices.Repeat(l.players[cell], 8), cell, "add", 3*time.Second)
		}
	})
	for which, times := range took {
		slices.Sort(times)
		for _, p := range []int{50, 90, 99} {
			b.ReportMetric(times[len(times)*p/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", which, p))
		}
	}
}
