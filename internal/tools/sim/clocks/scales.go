package clocks

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// These are about dates by two scales: the cluster's time, and a clock that differs from it.

const lifetime = 20 * time.Second

// putBriefly makes the write of a player's own key.
func putBriefly(v *sim.Visitor) *sim.Move {
	return v.Begin("set", sim.Argument{Key: v.Caller.ID, Lat: lifetime.Milliseconds()})
}

func mustShow(q stage.Square, entry *sim.Machine, key string, present bool) {
	seen := q.CallAt(entry, stage.Invoking(q.Plaza.Group, "all", "{}", ""))
	if seen.Err != nil || (sim.ValuesOf(seen.Result)[key] != 0) != present {
		q.Failf("a read at %s gives %s, %v, and %s should be present: %v", entry.Name, seen.Result, seen.Err, key, present)
	}
}

// mustLast demands that a key which was put at some moment lasts as long as a plain one, by the true time.
func mustLast(q stage.Square, key string, began time.Duration) {
	q.Pass(began + lifetime - 4*time.Second - q.Now)
	mustShow(q, q.Owner, key, true)
	q.Pass(began + lifetime + 4*time.Second - q.Now)
	mustShow(q, q.Owner, key, false)
}

// lag cuts the power for a minute. It leaves the plaza with its owner and its sites.
func lag(q stage.Square) {
	q.KeepsMemory = false
	q.CutPower(q.Machines, time.Minute)
	q.Pass(10 * time.Second)
	q.DemandLag(q.Machines)
	q.Demand("move", stage.Moving(q.Plaza.Group, q.Owner))
	q.OpenSites()
}

func cutOff(q stage.Square, site *sim.Machine) (heal func()) {
	heal = q.Isolate(site)
	q.Pass(4 * time.Second)
	return heal
}

// seeEndsAhead gives a session that has seen a key end at a site which ran through a power cut. The cluster's time is a minute before that end.
func seeEndsAhead(q stage.Square) *sim.Visitor {
	q.KeepsMemory = false
	q.MustWrite(q.At(q.Owner, "ann"), "set", sim.Argument{Key: "ann", Lat: 115_000}, stage.Yes)
	q.OpenSites()
	heal, v := q.Isolate(q.C), q.At(q.C, "bob")
	for _, m := range allBut(q.Stage, q.C) {
		m.CrashKeeping(0)
	}
	q.Pass(100 * time.Second)
	q.Want(q.Try(v, putBriefly(v)), stage.Local)
	q.Pass(lifetime + 2*time.Second)
	if seen := q.Look(v); seen.Err != nil || len(sim.ValuesOf(seen.Result)) > 0 {
		q.Failf("the site gives %s, %v", seen.Result, seen.Err)
	}
	q.CutPower(nil, 0)
	heal()
	q.Pass(20 * time.Second)
	q.DemandLag(q.AllOf(member.Regional))
	v.Entry = q.D
	return v
}

var _ = Stories.Tell(
	stage.OnSquare("a session has seen a key end ahead of a time that lags, and flushes and writes without seeing it again", func(q stage.Square) {
		v := seeEndsAhead(q)
		q.MustWork(sim.Outcome(q.World, v.Flush).Err)
		v.Caller = call.Caller{}
		q.Set(v, stage.Yes)
		if reply := q.Try(v, v.Begin("swap", sim.Argument{Key: "ann"})); reply.Err == nil {
			q.Failf("a write has read the key")
		}
		if seen := q.Look(v); sim.ValuesOf(seen.Result)["ann"] != 0 {
			q.Failf("the key is back")
		}
	}, "a flush or a blind write waits for keys to end", "a write reads keys that its session has seen end", "a write's answer forgets the ends that its session has seen"),

	stage.OnSquare("a local key keeps its length while the time lags, by whichever time its ID is dated", func(q stage.Square) {
		lag(q)
		for player, skew := range []time.Duration{0, q.Owner.TimeAhead()} {
			v, began := q.At(q.Owner, string(rune('a'+player))), q.Now
			v.Skew = skew
			q.Want(q.Try(v, putBriefly(v)), stage.Yes)
			mustLast(q, v.Caller.ID, began)
		}
	}, "a lag stretches a lifetime"),

	stage.OnSquare("a local key keeps its length though its caller's clock is slow", func(q stage.Square) {
		v, began := q.At(q.Owner, "ann"), q.Now
		v.Skew = -30 * time.Second
		put := putBriefly(v)
		put.Order = call.Order{}
		q.Want(q.Try(v, put), stage.Yes)
		mustLast(q, "ann", began)
	}, "a slow clock shortens a lifetime"),

	stage.OnSquare("a put runs at a site and later at the owner while the time lags, and ends by the first run", func(q stage.Square) {
		lag(q)
		heal, v := cutOff(q, q.C), q.At(q.C, "ann")
		put, began := putBriefly(v), q.Now
		q.Want(q.Try(v, put), stage.Local)
		q.Pass(10 * time.Second)
		q.Want(q.CallAt(q.Owner, put.Request), stage.Yes)
		heal()
		mustLast(q, "ann", began)
	}, "the later end of one put stands"),

	stage.Story{Name: "two power cuts leave a lag of over ten minutes, and need no operator", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.KeepsMemory = false
		lasts(stage.NewAuction(s), 2*time.Minute, func() {
			for range 2 {
				for _, m := range s.Machines { // which is quicker than to wait
					m.Skew += 7 * time.Minute
				}
				s.CutPower(s.Machines, time.Second)
				s.Pass(15 * time.Second)
			}
			for _, m := range s.Machines {
				if lag := sim.Ask(m.Process, (*node.Node).Lag); (lag - 14*time.Minute).Abs() > time.Minute {
					s.Failf("%s says that the time lags by %v", m.Name, lag)
				}
			}
		})
		s.Jump(0)
	}, Catches: []string{"two stops share one bound"}},
)
