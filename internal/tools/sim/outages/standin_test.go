package outages

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func TestCleanStopsByTheSecondReleaseBesideAnOutageStopNoGroup(t *testing.T) {
	t.Parallel()
	stage.MustShow(t, "upgrade-beside-outage-stops-groups", "stuck: after 6s, put", stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = true
		s.Owner.Crash()
		s.Pass(time.Second)
		unnoticed := s.Isolate(s.A) // that release takes no note of a peer's stop
		s.StopCleanly(s.A)
		s.StopCleanly(s.B)
		unnoticed()
		s.A.Start()
		s.B.Start()
		s.MustWriteAt(s.C, sim.FailOverWithin)
	}})
}

// sum adds up one of the nodes' counts by cause.
func sum(l *stage.Loaded, of func(service.Status) map[string]uint64) map[string]uint64 {
	sum := map[string]uint64{}
	for _, m := range l.Machines {
		for cause, n := range of(stage.Status(m)) {
			sum[cause] += n
		}
	}
	return sum
}

func takeoversByCause(s service.Status) map[string]uint64 { return s.TakeoversByCause }

func falseVerdicts(s service.Status) map[string]uint64 { return s.FalseVerdictsByCause }

// stallBusy pauses an edge that has a pulse.
func stallBusy(l *stage.Loaded, cell *sim.Machine, length time.Duration) {
	stop := l.Offer([]*sim.Machine{cell}, 500, func(*sim.Machine, time.Duration) {})
	l.Pass(time.Second)
	stop()
	l.Pass(20 * ms)
	resume := cell.Pause()
	l.Pass(length)
	resume()
	l.Pass(time.Second)
}

func TestVerdictsAndTakeoversAreCountedByCause(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-6-dense-2ms", 1)
	l.Must(t, func() {
		cell, want := l.Edges[0], sum(l, takeoversByCause)
		players := l.Populate(cell, 3)
		lift := l.Sever(stage.Link(stage.Anyone, l.Standby(cell), false, []wire.Kind{wire.Suspect})) // or another watcher's warning might come first
		stallBusy(l, cell, 60*ms)
		lift()
		standby := stage.Status(l.Standby(cell))
		if standby.VerdictsByCause["pulse"] != 1 || standby.FalseVerdictsByCause["pulse"] != 1 || sum(l, falseVerdicts)["warning"] == 0 {
			l.Failf("a stall gave the standby the verdicts %v, and all nodes the false ones %v", standby.VerdictsByCause, sum(l, falseVerdicts))
		}
		wereFalse, resume := sum(l, falseVerdicts), cell.Pause()
		l.Pass(time.Second)
		l.CallEach(players, l.Standby(cell), "add", time.Second)
		resume()
		l.Pass(time.Second)
		if want["call"] += 3; !maps.Equal(sum(l, takeoversByCause), want) || !maps.Equal(sum(l, falseVerdicts), wereFalse) {
			l.Failf("after an outage, takeovers are %v and false verdicts %v; want %v and %v", sum(l, takeoversByCause), sum(l, falseVerdicts), want, wereFalse)
		}
	})
}

// mustBeOnTime allows a write what the radio and the way to a standby leave.
func mustBeOnTime(l *stage.Loaded, p *stage.Player, entry *sim.Machine) {
	if took := l.CallEach([]*stage.Player{p}, entry, "add", 0)[0]; took > 17*ms {
		l.Failf("the call takes %v", took)
	}
}

func TestABidPrefersAVoterThatWasLateToARegional(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-6-dense-2ms", 1)
	l.Must(t, func() {
		players := l.Populate(l.Edges[0], 2)
		voters := l.Voters(players[1])
		defer voters[0].Pause()()
		l.Pass(time.Second)
		for _, m := range voters[1:4] {
			m.DiskLag = 3 * ms
		}
		l.CallEach(l.Players[voters[1]], voters[1], "add", time.Second)
		l.After(18*ms, voters[3].Pause())
		l.Call(players[0], voters[1], "add", func(time.Duration) {})
		l.CallEach(l.Players[voters[1]][:25], voters[1], "count", 25*ms) // a hedge needs turns
		mustBeOnTime(l, players[1], voters[1])
	})
}

func TestATakeoverIsOnTimeThoughAVoterMissedTheLastWrite(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-6-dense-2ms", 1)
	l.Must(t, func() {
		for _, writes := range []int{1, 60} { // for a snapshot, and for steps
			p := l.Populate(l.Edges[0], 1)[0]
			l.CallEach(slices.Repeat([]*stage.Player{p}, writes), l.Edges[0], "add", time.Second)
			voters, s := l.Voters(p), &stage.Stage{World: l.World}
			s.Drop(voters[0], voters[2], wire.Update)
			s.Drop(voters[0], voters[3], wire.Update)
			l.Call(p, voters[0], "add", func(time.Duration) {})
			l.Pass(3 * ms)
			resume := voters[0].Pause()
			l.Pass(time.Second)
			mustBeOnTime(l, p, voters[1])
			s.Heal()
			resume()
			l.Pass(3 * time.Second)
		}
	})
}

func TestRenewalsTakeNothingFromAnOwnerThatStalls(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-6-dense-2ms", 1)
	l.Must(t, func() {
		name := stage.Named(stage.Bounded.Function, "team")
		(&stage.Stage{World: l.World}).MustWork(l.Command(l.Edges[0], func(at *node.Node, done func(*call.Error)) { at.Create(name, stage.Bounded.Level, done) }))
		g, c := l.AddNamed(name, stage.Bounded.Level), l.NewClient(l.Edges[0])
		c.MustSave(c.Invent(g, true))
		s, before := &stage.Stage{World: l.World, G: g}, l.Counts()
		for range 12 { // a stall meets one renewal in a few
			cell := l.ByName[c.Must(s.Put(), l.Edges[0], time.Second).Node]
			l.MustServeLocally(g, l.Standby(cell))
			l.Pass(l.UpTo(time.Second))
			stallBusy(l, cell, 160*ms)
			l.Pass(20 * time.Second) // for the caution to pass
		}
		if after := l.Counts(); after.Takeovers > before.Takeovers || after.Verdicts < before.Verdicts+12 {
			l.Failf("%d verdicts, and the takeovers %v", after.Verdicts-before.Verdicts, sum(l, takeoversByCause))
		}
	})
}

func TestAStallBesideAnOutageReplacesNoVoter(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-9-dense-2ms", 1)
	l.Must(t, func() {
		p := l.Populate(l.Edges[0], 1)[0]
		voters := l.Voters(p)
		defer voters[1].Pause()()
		busy := func(length time.Duration) {
			for at := time.Duration(0); at < length; at += 10 * ms {
				l.After(at, func() { l.Call(p, voters[0], "add", func(time.Duration) {}) })
			}
		}
		busy(2 * time.Second)
		if stallBusy(l, voters[2], 120*ms); !slices.Equal(l.Voters(p), voters) || sum(l, falseVerdicts)["warning"] == 0 {
			l.Failf("the voters have changed, or there was no verdict: %v", sum(l, falseVerdicts))
		}
		defer voters[2].Pause()()
		busy(time.Second)
		if l.Pass(1100 * ms); slices.Equal(l.Voters(p), voters) {
			l.Failf("a second outage has changed no voter")
		}
	})
}

// BenchmarkStandby times a cell's calls at its standby, once the outage is known: each group's first, which takes it over, and its second.
func BenchmarkStandby(b *testing.B) {
	l := stage.NewLoaded("far-9-dense-2ms", 1)
	took := map[string][]time.Duration{}
	l.Must(b, func() {
		for _, cell := range l.Edges {
			others := slices.DeleteFunc(slices.Clone(l.Edges), func(m *sim.Machine) bool { return m == cell })
			resume := cell.Pause()
			l.Pass(time.Second)
			stop := l.Offer(others, 300, func(entry *sim.Machine, d time.Duration) {
				if entry != cell {
					took["others"] = append(took["others"], d)
				}
			})
			for _, which := range []string{"first", "second"} {
				took[which] = append(took[which], l.CallEach(l.Players[cell], l.Standby(cell), "add", 1300*ms)...)
			}
			stop()
			resume()
			l.Pass(3 * time.Second)
			l.CallEach(slices.Repeat(l.Players[cell], 8), cell, "add", 3*time.Second)
		}
	})
	for which, times := range took {
		slices.Sort(times)
		for _, p := range []int{50, 90, 99} {
			b.ReportMetric(times[len(times)*p/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", which, p))
		}
	}
}

// untilCalledBack times how soon an edge that has been paused asks its clients back.
func untilCalledBack(l *stage.Loaded, edge *sim.Machine, asItReturns func()) (took time.Duration) {
	resume := edge.Pause()
	l.Pass(3 * time.Second)
	asItReturns()
	began := l.Now
	edge.OnHealth = func(peer string, up bool) {
		if peer == edge.Name && up && took == 0 {
			took = l.Now - began
		}
	}
	resume()
	l.Pass(3 * time.Second)
	return took
}

func TestAnEdgeThatIsBackIsNotAvoidedWhileItsStandbyIsOut(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-6-dense-2ms", 1)
	l.Must(t, func() {
		edge, standby := l.Edges[0], l.Standby(l.Edges[0])
		defer l.Offer(l.Edges, 200, func(*sim.Machine, time.Duration) {})()
		l.Pass(time.Second)
		var resume func()
		if took := untilCalledBack(l, edge, func() { resume = standby.Pause() }); took == 0 || took > 150*ms {
			l.Failf("with its standby out, it is avoided for %v", took)
		}
		// Its verdict on the standby is out of date by the time that it wakes.
		l.After(time.Second, resume)
		if took := untilCalledBack(l, edge, func() {}); took < time.Second {
			l.Failf("with its standby back, it is avoided for only %v", took)
		}
	})
}

func TestAnEdgeThatIsBackServesAsSoonAsItHasReadTheRoot(t *testing.T) {
	t.Parallel()
	l := stage.NewLoaded("far-6-dense-2ms", 1)
	l.Must(t, func() {
		edge := l.Edges[0]
		players := l.Populate(edge, 5)
		defer l.Offer(l.Edges, 100, func(*sim.Machine, time.Duration) {})()
		for i := range players {
			back := stage.CutOff(l.Town, edge)
			l.Pass(3*time.Second + l.UpTo(25*ms))
			back()
			l.Within(time.Second, func() bool { return !slices.Contains(stage.Status(l.Standby(edge)).Down, edge.Name) })
			if took := l.CallEach(players[i:i+1], l.Standby(edge), "add", 0)[0]; took > 33*ms { // 23 for the root, and then a commit
				l.Failf("its first call takes %v", took)
			}
			l.Pass(3 * time.Second)
		}
	})
}
