package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

// answer makes a call with a client's session, and gives its reply.
func (s *stage) answer(c *client, entry *machine, r *request) call.Reply {
	return outcome(s.world, func(then func(call.Reply)) { c.attempt(r, entry, 2*time.Second, then) })
}

func (s *stage) mustGet(code call.Code, reply call.Reply) {
	if reply.Err == nil && code != "" || reply.Err != nil && reply.Err.Code != code {
		s.failf("a call gets %s and %v, not %q", reply.Result, reply.Err, code)
	}
}

// freeze pauses a machine as a hypervisor does, so that its clocks miss the time. Its date may be set right afterwards.
func (s *stage) freeze(m *machine, meanwhile func(), setsDate bool) {
	began, resume := s.now, m.pause()
	meanwhile()
	s.pass(began + 3*time.Second - s.now)
	missed := s.now - began
	if m.process.bootedAt -= missed; !setsDate {
		m.skew -= missed
	}
	resume()
}

// readAfterFreeze reads at a cut-off node whose proof has run out during a freeze.
func readAfterFreeze(s *stage, m *machine, setsDate, tellsTime bool) {
	s.useCopy(m)
	s.isolate(m)
	s.freeze(m, func() { s.stranger().must(s.put(), s.a, failOverWithin); s.pass(2100 * ms) }, setsDate)
	read := s.dump()
	read.hidesTime = !tellsTime
	s.do(m, read)
}

var _ = disksStories.tell(

	story{"a site is cut off, and its function has no local keys", causal, func(s *stage) {
		s.openFar(s.g.Group, s.c)
		player := s.newClient(s.c)
		s.as(player, s.c, withNoID(s.put()))
		s.pass(time.Second)
		s.isolate(s.c)
		if reply := s.answer(player, s.c, withNoID(s.put())); reply.Err == nil || !reply.Err.MaybeApplied {
			s.failf("a write that the site had forwarded gets %v", reply.Err)
		}
		s.mustGet("", s.answer(player, s.c, s.dump()))
		s.pass(2 * time.Second)
		reply := s.answer(player, s.c, withNoID(s.put()))
		if s.mustGet(call.NoQuorum, reply); reply.Err.MaybeApplied {
			s.failf("a site that knows that it is cut off can't say that it applied nothing")
		}
	}, nil},

	story{"a group is restored behind two sessions", causal, func(s *stage) {
		g := call.Group{Function: "kv", Name: "unrecorded"}
		s.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g, call.Causal, done) })
		add := func(entry *machine, token string) call.Reply {
			return s.callAt(entry, call.Request{Group: g, Method: "add", Argument: []byte(`{"key":"n","n":1}`), Session: token})
		}
		add(s.c, "")
		s.pass(time.Second)
		before := add(s.c, "")
		var archive []byte
		s.demand("export", func(at *node.Node, done func(*call.Error)) {
			at.Export(g, func(data []byte, err *call.Error) { archive = data; done(err) })
		})
		after := add(pick(s.rand, s.c, s.d), before.Session)
		s.demand("import", func(at *node.Node, done func(*call.Error)) { at.Import(g, archive, done) })
		s.pass(time.Second)
		s.mustGet("", add(s.c, before.Session))
		lost := add(s.c, after.Session)
		s.mustGet(call.SessionLost, lost)
		s.mustGet("", add(s.d, lost.Session))
	}, []string{"a restore keeps every session"}},

	story{"a copy is frozen, and then its date is set", bounded, func(s *stage) { readAfterFreeze(s, s.c, true, true) },
		[]string{"a step of the date is no sign of a pause"}},
	story{"a copy is frozen, and only its caller knows the time", bounded, func(s *stage) { readAfterFreeze(s, s.c, false, true) },
		[]string{"a call's time is no sign of a pause"}},
	story{"a copy is frozen, and nobody knows the time", bounded, func(s *stage) { readAfterFreeze(s, s.c, false, false) },
		[]string{"a read with no time trusts the node's clock"}},
	story{"an owner is frozen and deposed", bounded, func(s *stage) { readAfterFreeze(s, s.owner, s.chance(0.5), s.chance(0.5)) }, nil},

	story{"a copy's clock is slewed as slow as Linux allows", bounded, func(s *stage) {
		manifest := functions["kv"].manifest()
		manifest.Bound = 20 * time.Second // so long that a renewal's own slack is no margin
		s.demand("deploy", func(at *node.Node, done func(*call.Error)) {
			at.Deploy("kv", function.Code{Module: "release1", Export: "kv"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
		})
		s.c.crash()
		s.c.rate = 0.89
		for i := range time.Duration(3000) { // a slew slows the date too
			s.after(i*10*ms, func() { s.c.skew -= 1100 * time.Microsecond })
		}
		s.c.start()
		s.await(progressWithin, s.weakness)
		s.useCopy(s.c)
		s.isolate(s.c)
		s.stranger().must(s.put(), s.owner, failOverWithin)
		read := call.Request{Group: s.g.Group, Method: "dump", Argument: []byte("{}"), Timeout: 50 * ms}
		reads := func() bool {
			read.Sent = s.c.process.Wall() // its caller's clock is as slow
			return s.callAt(s.c, read).Err == nil
		}
		for wrote := s.now; reads(); s.pass(50 * ms) {
			if s.now > wrote+manifest.Bound {
				s.failf("a read is older than its bound")
			}
		}
	}, []string{"no margin for a slewed clock"}},
)

// playCausal plays seeds on two causal groups, with faults that the test adds to those drawn.
func playCausal(t *testing.T, adjust func(*world)) {
	for seed := *firstTake; seed < *firstTake+2**takes; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 4))
			w := newWorld(drawPlan(rng), rng, traceOf(seed))
			failure := w.try(func() {
				w.found()
				w.addGroup("kv", call.Causal)
				w.addGroup("presence", call.Causal)
				w.nemesis.begin(w)
				w.nemesis.kit = maps.Clone(faults)
				adjust(w)
				for range w.players {
					w.newClient(pick(rng, w.machines...)).play()
				}
				w.within(time.Hour, func() bool { return w.now >= w.nemesis.until })
				w.nemesis.heal()
				w.conclude()
			})
			if t.Log(w.stats["sessions lost"], "sessions lost"); failure != "" {
				t.Fatal(failure)
			}
		})
	}
}

// Faults drawn one at a time hardly ever take a disk that holds a write alone.
func TestCutOffSitesLoseTheirDisks(t *testing.T) {
	t.Parallel()
	playCausal(t, func(w *world) {
		w.faults = []string{"move", "crash"}
		w.nemesis.until += 5 * time.Second
		w.after(time.Second, func() {
			site := pick(w.rand, w.clients...).entry
			replacement := pick(w.rand, newDisk(), site.disk.afterCrash(0))
			heal := faults["isolate"](&w.nemesis, site)
			w.after(between(w.rand, time.Second, 3*time.Second), func() {
				start := w.nemesis.loseDisk(site, replacement)
				w.after(100*ms, func() { heal(); start() })
			})
		})
	})
}
