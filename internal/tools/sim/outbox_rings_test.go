package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node"
)

var ringSeeds = flag.Uint64("sim.rings", 6, "how many seeds fill rings of groups with messages")

// A courier's bags are a thousand times a usual message, so that a few dozen meet the limits on sizes.
const bagBytes = 200_000

// A bag goes along a route, and each stop counts it under its tag. The broken release fails at every stop.
func init() {
	pass := func(c *invocation, tag int) {
		next, rest, _ := strings.Cut(c.arg.Key, ",")
		c.emit(function.Effect{Op: function.Send, To: courier(next), Method: "take", Value: encode(argument{Key: rest, Tag: tag, Value: new(strings.Repeat("x", bagBytes))})})
	}
	functions["courier"] = native{call.Strict, "", map[string]method{
		"ship": {true, func(c *invocation) object {
			for n := range int(c.arg.N) {
				pass(c, 100*c.arg.Tag+n)
			}
			c.add("owed", c.arg.N*int64(strings.Count(c.arg.Key, ",")))
			return object{}
		}},
		"take": {true, func(c *invocation) object {
			if c.Code.Module == fmt.Sprint("release", brokenRelease) {
				return nil
			}
			if c.add("owed", -1); c.add(fmt.Sprint(c.arg.Tag, "/", c.arg.Key), 1) > 1 {
				c.add("twice", 1)
			}
			if c.arg.Key != "" {
				pass(c, c.arg.Tag)
			}
			return object{}
		}},
		"audit": {false, func(c *invocation) object {
			return object{"counts": object{"owed": c.count("owed"), "twice": c.count("twice")}}
		}},
	}}
}

func courier(name string) call.Group { return named("courier", name) }

// capLinks has each link carry one frame at a time, at a rate.
func (w *world) capLinks(megabits int) {
	free := map[[2]*machine]time.Duration{}
	w.net.lag = func(from, to *machine, size int) time.Duration {
		link := [2]*machine{from, to}
		free[link] = max(free[link], w.now) + time.Duration(8*size/megabits)*time.Microsecond
		return free[link] - w.now
	}
}

type ring struct {
	*stage
	couriers []call.Group
}

func (r *ring) deploy(release int, fed bool) func(*node.Node, func(*call.Error)) {
	return (&plan{fed: fed}).deployment("courier", release)
}

func (r *ring) shipment(from int, bags int64) argument {
	route := ""
	for hop := range 1 + r.rand.IntN(3) {
		route += r.couriers[(from+hop+1)%len(r.couriers)].Name + ","
	}
	return argument{Key: route, N: bags, Tag: r.unique()}
}

// fill leaves no group room for another bag.
func (r *ring) fill() {
	hold := func(g call.Group, d time.Duration) {
		r.demand("hold", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(g, d, done) })
	}
	for i, g := range r.couriers {
		hold(g, time.Hour)
		r.write(g, "ship", r.shipment(i, call.MaxGroupBytes/bagBytes))
	}
	for _, g := range r.couriers {
		hold(g, time.Second)
	}
}

// ship doesn't wait. A full group refuses it, and counts only what it has taken on.
func (r *ring) ship(bags int64) {
	from := r.rand.IntN(len(r.couriers))
	req := invoking(r.couriers[from], "ship", string(encode(r.shipment(from, bags))), "")
	r.launch(func(at *node.Node, done func(*call.Error)) { at.Call(req, func(reply call.Reply) { done(reply.Err) }) })
}

func (r *ring) launch(run func(*node.Node, func(*call.Error))) {
	pick(r.rand, r.machines...).operate(run, func(*call.Error) {})
}

func (r *ring) sum(key string) (sum int64) {
	for _, g := range r.couriers {
		var audit struct{ Counts map[string]int64 }
		if reply := r.callAt(r.b, invoking(g, "audit", "{}", "")); json.Unmarshal(reply.Result, &audit) != nil {
			r.failf("the audit of %s gives %v", g, reply.Err)
		}
		sum += audit.Counts[key]
	}
	return sum
}

func (r *ring) suffer() {
	for range 24 {
		lasts, m := r.upTo(5*time.Second), pick(r.rand, r.machines...)
		switch r.rand.IntN(6) {
		case 0:
			r.after(lasts, r.isolate(m))
		case 1:
			r.after(lasts, r.drop(m, pick(r.rand, r.machines...)))
		case 2, 3:
			r.launch(r.deploy(pick(r.rand, 0, brokenRelease, brokenRelease), r.chance(0.5)))
		case 4:
			r.launch(moving(pick(r.rand, r.couriers...), m))
		}
		r.ship(1 + r.rand.Int64N(call.MaxGroupBytes/bagBytes))
		r.pass(r.upTo(600 * ms))
	}
}

func (r *ring) repairUnderLoad() {
	m := pick(r.rand, r.allOf(member.Edge)...)
	m.replaceDisk(newDisk())
	m.start()
	r.await(2*repairWithin, func() string {
		r.ship(2)
		r.pass(500 * ms)
		return r.weakness()
	})
}

func (s *stage) playRing() {
	s.groups = nil // the stage's own has no feed
	r, feed := &ring{stage: s}, s.follow()
	feed.mayMiss = true
	s.demand("deploy", r.deploy(0, true))
	feed.keepReading("courier")
	for i := range 1 + s.rand.IntN(4) {
		r.couriers = append(r.couriers, courier(strconv.Itoa(i)))
		s.write(r.couriers[i], "ship", argument{})
		s.demand("move", moving(r.couriers[i], pick(s.rand, s.allOf(member.Edge)...)))
	}
	s.capLinks(pick(s.rand, 50, 200, 1000))
	r.fill()
	r.suffer()
	s.heal()
	s.pass(progressWithin) // so that no deploy is left to land after the last
	s.demand("deploy", r.deploy(1, true))
	r.repairUnderLoad()
	s.await(2*time.Minute, func() string {
		if s.pass(time.Second); s.mostBytes(r.couriers...) > bagBytes {
			return fmt.Sprintf("a courier still has %d bytes", s.mostBytes(r.couriers...))
		}
		return ""
	})
	if owed, twice := r.sum("owed"), r.sum("twice"); owed != 0 || twice != 0 {
		s.failf("%d runs are owed, and %d were made twice", owed, twice)
	}
	feed.catchUp(r.couriers...)
}

func TestSeedsWithRings(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= *ringSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if failure := (story{kind: strict, play: (*stage).playRing}).take(seed); failure != "" {
				t.Error(failure)
			}
		})
	}
}
