package outbox

import (
	"encoding/json"
	"flag"
	"fmt"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var ringSeeds = flag.Uint64("sim.rings", 6, "how many seeds fill rings of groups with messages")

// capLinks has each link carry one frame at a time, at a rate.
func capLinks(w *sim.World, megabits int) {
	free := map[[2]*sim.Machine]time.Duration{}
	w.Net.Lag = func(from, to *sim.Machine, size int) time.Duration {
		link := [2]*sim.Machine{from, to}
		free[link] = max(free[link], w.Now) + time.Duration(8*size/megabits)*time.Microsecond
		return free[link] - w.Now
	}
}

type ring struct {
	*stage.Stage
	couriers []call.Group
}

func (r *ring) deploy(release int, fed bool) func(*node.Node, func(*call.Error)) {
	return (&sim.Plan{Fed: fed}).Deployment("courier", release)
}

func (r *ring) shipment(from int, bags int64) sim.Argument {
	route := ""
	for hop := range 1 + r.Rand.IntN(3) {
		route += r.couriers[(from+hop+1)%len(r.couriers)].Name + ","
	}
	return sim.Argument{Key: route, N: bags, Tag: r.Unique()}
}

// fill leaves no group room for another bag.
func (r *ring) fill() {
	hold := func(g call.Group, d time.Duration) {
		r.Demand("hold", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(g, d, done) })
	}
	for i, g := range r.couriers {
		hold(g, time.Hour)
		r.Write(g, "ship", r.shipment(i, call.MaxGroupBytes/stage.BagBytes))
	}
	for _, g := range r.couriers {
		hold(g, time.Second)
	}
}

// ship doesn't wait. A full group refuses it, and counts only what it has taken on.
func (r *ring) ship(bags int64) {
	from := r.Rand.IntN(len(r.couriers))
	req := stage.Invoking(r.couriers[from], "ship", string(sim.Encode(r.shipment(from, bags))), "")
	r.launch(func(at *node.Node, done func(*call.Error)) { at.Call(req, func(reply call.Reply) { done(reply.Err) }) })
}

func (r *ring) launch(run func(*node.Node, func(*call.Error))) {
	sim.Pick(r.Rand, r.Machines...).Operate(run, func(*call.Error) {})
}

func (r *ring) sum(key string) (sum int64) {
	for _, g := range r.couriers {
		var audit struct{ Counts map[string]int64 }
		if reply := r.CallAt(r.B, stage.Invoking(g, "audit", "{}", "")); json.Unmarshal(reply.Result, &audit) != nil {
			r.Failf("the audit of %s gives %v", g, reply.Err)
		}
		sum += audit.Counts[key]
	}
	return sum
}

func (r *ring) suffer() {
	for range 24 {
		lasts, m := r.UpTo(5*time.Second), sim.Pick(r.Rand, r.Machines...)
		switch r.Rand.IntN(6) {
		case 0:
			r.After(lasts, r.Isolate(m))
		case 1:
			r.After(lasts, r.Drop(m, sim.Pick(r.Rand, r.Machines...)))
		case 2, 3:
			r.launch(r.deploy(sim.Pick(r.Rand, 0, sim.BrokenRelease, sim.BrokenRelease), r.Chance(0.5)))
		case 4:
			r.launch(stage.Moving(sim.Pick(r.Rand, r.couriers...), m))
		}
		r.ship(1 + r.Rand.Int64N(call.MaxGroupBytes/stage.BagBytes))
		r.Pass(r.UpTo(600 * ms))
	}
}

func (r *ring) repairUnderLoad() {
	m := sim.Pick(r.Rand, r.AllOf(member.Edge)...)
	m.ReplaceDisk(sim.NewDisk())
	m.Start()
	r.Await(2*sim.RepairWithin, func() string {
		r.ship(2)
		r.Pass(500 * ms)
		return r.Weakness()
	})
}

func playRing(s *stage.Stage) {
	s.Groups = nil // the stage's own has no feed
	r, feed := &ring{Stage: s}, s.Follow()
	feed.MayMiss = true
	s.Demand("deploy", r.deploy(0, true))
	feed.KeepReading("courier")
	for i := range 1 + s.Rand.IntN(4) {
		r.couriers = append(r.couriers, stage.Courier(strconv.Itoa(i)))
		s.Write(r.couriers[i], "ship", sim.Argument{})
		s.Demand("move", stage.Moving(r.couriers[i], sim.Pick(s.Rand, s.AllOf(member.Edge)...)))
	}
	capLinks(s.World, sim.Pick(s.Rand, 50, 200, 1000))
	r.fill()
	r.suffer()
	s.Heal()
	s.Pass(sim.ProgressWithin) // so that no deploy is left to land after the last
	s.Demand("deploy", r.deploy(1, true))
	r.repairUnderLoad()
	s.Await(2*time.Minute, func() string {
		if s.Pass(time.Second); mostBytes(s, r.couriers...) > stage.BagBytes {
			return fmt.Sprintf("a courier still has %d bytes", mostBytes(s, r.couriers...))
		}
		return ""
	})
	if owed, twice := r.sum("owed"), r.sum("twice"); owed != 0 || twice != 0 {
		s.Failf("%d runs are owed, and %d were made twice", owed, twice)
	}
	feed.CatchUp(r.couriers...)
}

func TestSeedsWithRings(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= *ringSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if failure := (stage.Story{Kind: stage.Strict, Play: playRing}).Take(seed); failure != "" {
				t.Error(failure)
			}
		})
	}
}
