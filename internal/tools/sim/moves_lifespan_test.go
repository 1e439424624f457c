package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

var mortalSeeds = flag.Uint64("sim.mortal", 12, "how many seeds end groups under faults")

func init() {
	functions["reporter"] = native{level: call.Strict, methods: map[string]method{
		"add": {true, func(c *invocation) object {
			c.emit(function.Effect{Op: function.SetTimer, Key: "report", Method: "report", Value: c.Argument, At: c.now() + 500, N: 500})
			return object{}
		}},
		"report": {true, func(c *invocation) object {
			c.emit(function.Effect{Op: function.Send, To: named("kv", "reports"), Method: "add", Value: c.Argument})
			return object{}
		}},
	}}
}

// deployBrief deploys one of the simulator's functions under the name "brief".
func (s *stage) deployBrief(export string, level call.Level, span time.Duration) {
	s.demand("deploy", s.briefly(export, level, span))
	s.pass(time.Second)
}

func (s *stage) briefly(export string, level call.Level, span time.Duration) func(*node.Node, func(*call.Error)) {
	manifest := functions[export].manifest()
	manifest.Level, manifest.Lifespan, manifest.Feed = level, span, s.fed
	module := fmt.Sprint("brief ", s.unique())
	return func(at *node.Node, done func(*call.Error)) {
		at.Deploy("brief", function.Code{Module: module, Export: export}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	}
}

func (s *stage) mintBrief(at *machine) call.Group { return named("brief", s.mint(at, "brief")) }

func firstAdd(g call.Group) call.Request { return invoking(g, "add", `{"key":"n","n":1}`, "first") }

func (s *stage) voting(g call.Group) bool {
	return slices.ContainsFunc(s.machines, func(m *machine) bool { return m.disk.voterOf(g) != nil })
}

func (s *stage) mustEnd(g call.Group) {
	s.await(2*repairWithin, func() string {
		if s.voting(g) {
			return fmt.Sprint(g, " keeps a voter")
		}
		return ""
	})
	s.mustRefuse(firstAdd(g))
}

func (s *stage) mustRefuse(req call.Request) {
	for _, m := range s.machines {
		s.await(progressWithin, func() string {
			switch reply := s.callAt(m, req); {
			case reply.Err == nil && reply.Saved != call.SavedLocal:
				s.failf("%s of %s, which has ended, gives %s at %s", req.Method, req.Group, reply.Result, m.Name)
			case reply.Err == nil || reply.Err.Code != call.NotFound:
				return fmt.Sprintf("%s, which has ended, gives %v at %s", req.Group, reply.Err, m.Name)
			}
			return ""
		})
	}
}

// traceOfName looks for a group's name in all that the disks hold, but for the last claims about each peer, which later ones replace.
func (s *stage) traceOfName(g call.Group) (found string) {
	for _, m := range s.machines {
		m.disk.keys.Scan(func(key string, value []byte) bool {
			if keyspace.Space(key[0]) != keyspace.UnconfirmedWrites && strings.Contains(key+string(value), g.Name) {
				found = fmt.Sprintf("%s still has %s, at %q", m.Name, g, key)
			}
			return found == ""
		})
	}
	return found
}

func (s *stage) passEras(n int) {
	for range n {
		s.sleep(61 * time.Minute)
		s.pass(10 * time.Second)
	}
}

// outlive lets eras pass until nothing is left of some groups.
func (s *stage) outlive(groups ...call.Group) {
	const eras = 8
	for era := 0; len(groups) > 0; era++ {
		if era == eras {
			s.failf("%s", s.traceOfName(groups[0]))
		}
		s.passEras(1)
		groups = slices.DeleteFunc(slices.Clone(groups), func(g call.Group) bool { return s.traceOfName(g) == "" })
	}
}

var _ = movesStories.tell(
	story{"a request is repeated after its group has left nothing behind", strict, func(s *stage) {
		s.deployBrief("kv", pick(s.rand, call.Strict, call.Bounded, call.Causal), 3*time.Second)
		g := s.mintBrief(s.owner)
		s.expect(s.owner.Name, firstAdd(g), `{"count":1}`)
		s.demand("move", func(at *node.Node, done func(*call.Error)) { at.Move(g, s.c.Name, done) })
		s.mustEnd(g)
		s.outlive(g)
		s.mustRefuse(firstAdd(g))
		s.restart(s.owner) // which checks its census
		s.outlive(g)
	}, []string{"a forgotten name is born again"}},

	story{"a birth's messages come after its group has left nothing behind", strict, func(s *stage) {
		s.deployBrief("kv", call.Strict, 3*time.Second)
		g := s.mintBrief(s.owner)
		s.jump(20 * time.Minute) // so the birth has the directory's word
		entry := s.byName["r1"]
		var late []func()
		for _, m := range []*machine{s.owner, s.a, s.c, s.d} {
			late = append(late, s.hold(entry, m, wire.Call))
		}
		s.send(entry, firstAdd(g), func(call.Reply) {})
		s.pass(time.Second)
		s.expect(s.owner.Name, firstAdd(g), `{"count":1}`)
		for hours := time.Duration(1); hours < 8 && s.traceOfName(g) != ""; hours++ {
			s.pass(10 * time.Second)
			s.jump(hours * 90 * time.Minute)
		}
		for _, deliver := range late {
			deliver()
		}
		if s.within(5*time.Second, func() bool {
			return slices.ContainsFunc(s.machines, func(m *machine) bool { voter := m.disk.voterOf(g); return voter != nil && voter.Header.Version > 0 })
		}) {
			s.failf("a request has run again")
		}
		s.mustEnd(g)
	}, []string{"a spent name's voters begin again"}},

	story{"a life span is over before a timer and a message", posting, func(s *stage) {
		s.deployBrief("post", call.Strict, time.Second)
		timed, sending := s.mintBrief(s.owner), named("brief", "chosen")
		s.expect(s.owner.Name, invoking(timed, "arm", `{"key":"t","n":1,"lat":8000}`, ""), `{}`)
		s.expect(s.owner.Name, invoking(timed, "beat", `{"lat":500}`, ""), `{}`)
		s.expect(s.owner.Name, invoking(sending, "send", `{"key":"g","player":"later"}`, ""), `{}`)
		if s.pass(6 * time.Second); !s.voting(timed) || !s.voting(sending) {
			s.failf("a group has ended with work left")
		}
		s.demand("deploy", func(at *node.Node, done func(*call.Error)) {
			at.Deploy("later", function.Code{Module: "release0", Export: "post"}, functions["post"].manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
		})
		s.mustEnd(timed)
		s.mustEnd(sending)
		if got := s.callAt(s.a, invoking(named("later", "g"), "audit", `{}`, "")); !strings.Contains(string(got.Result), `"got/brief/chosen":1`) {
			s.failf("the receiver has %s, %v", got.Result, got.Err)
		}
	}, []string{"a group ends with work left"}},

	story{"a voter is out for hours beyond a life span", strict, func(s *stage) {
		s.deployBrief("kv", call.Strict, 3*time.Second)
		g := s.mintBrief(s.owner)
		s.expect(s.owner.Name, firstAdd(g), `{"count":1}`)
		s.pass(s.upTo(time.Second))
		out := pick(s.rand, s.owner, s.a)
		out.crash()
		s.pass(10 * time.Second)
		s.passEras(4)
		out.start()
		s.mustEnd(g)
		s.outlive(g)
	}, nil},

	story{"the directory hears of a group only hours beyond its life span", posting, func(s *stage) {
		s.deployBrief("post", call.Strict, time.Second)
		byShard := map[uint32]call.Group{}
		var ended, hidden call.Group
		for ended.Name == "" {
			hidden = s.mintBrief(s.owner)
			shard := directory.ShardOf(state.GroupOf(hidden))
			ended, byShard[shard] = byShard[shard], hidden
		}
		s.expect(s.owner.Name, invoking(ended, "lease", `{"key":"k"}`, ""), `{}`)
		s.mustEnd(ended)
		back := s.isolate(s.owner, s.a, s.c, s.d)
		s.expect(s.owner.Name, invoking(hidden, "arm", `{"key":"t","n":1,"lat":86400000}`, ""), `{}`)
		for range 5 {
			s.passEras(1)
			s.pass(time.Minute) // in which the root gives up on the silent voters
		}
		back()
		s.pass(10 * time.Second)
		s.outlive(ended)
		s.expect(s.b.Name, invoking(hidden, "audit", `{}`, ""), `{"counts":{"due/t":1}}`)
		if names, err := (&stage{world: s.world, g: &group{Group: hidden}}).list(s.b); !slices.Equal(names, []string{hidden.Name}) {
			s.failf("the directory lists %v, %v, though %s lives", names, err, hidden)
		}
	}, []string{"the horizon passes an unlisted group"}},

	story{"a message goes to a group that has left nothing behind", posting, func(s *stage) {
		s.deployBrief("post", call.Strict, time.Second)
		g := s.mintBrief(s.owner)
		s.expect(s.owner.Name, invoking(g, "lease", `{"key":"k"}`, ""), `{}`)
		s.mustEnd(g)
		s.outlive(g)
		sender := named("brief", "sender")
		s.expect(s.owner.Name, invoking(sender, "send", `{"key":"`+g.Name+`","player":"brief"}`, ""), `{}`)
		if s.pass(5 * time.Second); s.traceOfName(named("", "it may have run")) == "" || !s.voting(sender) {
			s.failf("the message isn't kept as one that may have run")
		}
		own := s.g
		s.g = &group{Group: sender}
		if _, err := s.review(service.Review{Action: service.DiscardFailed, IDs: s.awaitFailed(1)}); err != nil {
			s.failf("discard: %v", err)
		}
		s.g = own
		s.mustEnd(sender)
	}, nil},

	story{"a deploy takes a life span away while the voters are cut off", strict, func(s *stage) {
		s.deployBrief("kv", call.Strict, 20*time.Second)
		g := s.mintBrief(s.owner)
		s.expect(s.owner.Name, firstAdd(g), `{"count":1}`)
		back := s.isolate(s.owner, s.a, s.c, s.d)
		s.mustWork(s.command(s.b, s.briefly("kv", call.Strict, 0)))
		s.pass(31 * time.Second)
		back()
		s.pass(10 * time.Second)
		s.expect(s.owner.Name, invoking(g, "add", `{"key":"n","n":1}`, "second"), `{"count":2}`)
	}, []string{"a group ends by an old catalog"}},

	story{"a group ends under a name that an older cluster minted", strict, func(s *stage) {
		s.deployBrief("kv", call.Strict, time.Second)
		own := s.mintBrief(s.owner)
		birth, _ := minted.Parse(state.GroupOf(own))
		birth.Catalog += 1e6
		var foreign state.Group
		for ; foreign == "" || directory.ShardOf(foreign) != directory.ShardOf(state.GroupOf(own)); birth.Nonce++ {
			foreign = birth.Name([]byte("another key"), "brief", "")
		}
		for _, g := range []call.Group{foreign.Public(), own} {
			s.expect(s.owner.Name, firstAdd(g), `{"count":1}`)
			s.mustEnd(g)
		}
		s.outlive(own)
		s.mustRefuse(firstAdd(foreign.Public()))
	}, nil},

	story{"a group with a feed is written once in its life span", strict, func(s *stage) {
		s.fed = true
		s.deployBrief("kv", call.Strict, 3*time.Second)
		g := named("brief", "fed")
		s.expect(s.owner.Name, firstAdd(g), `{"count":1}`)
		s.pass(6 * time.Second)
		s.mustRefuse(firstAdd(g))
	}, nil},

	story{"groups are read and moved for a life span before their first write", strict, func(s *stage) {
		s.deployBrief("kv", pick(s.rand, call.Strict, call.Causal), 3*time.Second)
		chosen, late, unused := named("brief", "chosen"), s.mintBrief(s.owner), s.mintBrief(s.owner)
		for _, g := range []call.Group{chosen, late, unused} {
			s.callAt(s.owner, invoking(g, "dump", `{}`, ""))
			s.demand("move", func(at *node.Node, done func(*call.Error)) { at.Move(g, s.c.Name, done) })
		}
		s.pass(10 * time.Second)
		for _, g := range []call.Group{chosen, late} {
			s.expect(s.owner.Name, firstAdd(g), `{"count":1}`)
			s.mustEnd(g)
		}
		s.outlive(late, unused)
	}, nil},

	story{"a repeating timer sends messages beyond a life span", strict, func(s *stage) {
		s.deployBrief("reporter", call.Strict, 3*time.Second)
		g := s.mintBrief(s.owner)
		s.expect(s.owner.Name, firstAdd(g), `{}`)
		s.mustEnd(g)
	}, nil},

	story{"deploys lengthen a life span, and take it away", strict, func(s *stage) {
		s.deployBrief("kv", call.Strict, 5*time.Second)
		first, second := named("brief", "first"), s.mintBrief(s.owner)
		s.expect(s.a.Name, firstAdd(first), `{"count":1}`)
		s.deployBrief("kv", call.Strict, 15*time.Second)
		s.pass(8 * time.Second)
		s.expect(s.a.Name, firstAdd(first), `{"count":1}`)
		s.expect(s.a.Name, firstAdd(second), `{"count":1}`)
		s.mustEnd(first)
		s.deployBrief("kv", call.Strict, 0)
		s.passEras(5)
		s.expect(s.c.Name, invoking(second, "add", `{"key":"n","n":1}`, "second"), `{"count":2}`)
	}, nil},
)

func TestGroupsEndUnderFaultsAndLeaveNothing(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= *mortalSeeds; seed++ {
		rng := rand.New(rand.NewPCG(seed, 2))
		p := drawPlan(rng)
		p.lanes, p.wrongClocks, p.maxSteps = lanesOf(seed), false, 2e7
		p.faults = append(slices.DeleteFunc(p.faults, func(name string) bool {
			return slices.Contains([]string{"upgrade", "step clock", "long night", "remove"}, name)
		}), "crash")
		s := &stage{world: newWorld(p, rng, traceOf(seed))}
		if failure := s.try(s.endGroupsUnderFaults); failure != "" {
			t.Errorf("seed %d: %s", seed, failure)
		}
	}
}

// Each group gets one request, over and over.
func (s *stage) endGroupsUnderFaults() {
	s.found()
	s.addGroup("kv", call.Strict)
	span := between(s.rand, time.Second, 4*time.Second)
	level := pick(s.rand, call.Strict, call.Strict, call.Bounded, call.Causal)
	s.deployBrief("kv", level, span)
	var groups []call.Group
	for range 12 {
		groups = append(groups, s.mintBrief(pick(s.rand, s.machines...)))
	}
	s.nemesis.begin(s.world)
	for _, g := range groups {
		began, ended := s.now+s.upTo(s.length), false
		for range 12 {
			s.after(began-s.now+s.upTo(3*span), func() {
				entry, late := pick(s.rand, s.machines...), ended
				s.send(entry, firstAdd(g), func(reply call.Reply) {
					gone := reply.Err != nil && strings.Contains(reply.Err.Detail, "was deleted")
					ran := reply.Err == nil && reply.Saved != call.SavedLocal
					if ended = ended || gone; gone && s.now < began+span-time.Second/2 || ran && (late || !strings.Contains(string(reply.Result), `"count":1`)) {
						s.failf("%s gives %s, %v after %v of its %v", g, reply.Result, reply.Err, s.now-began, span)
					}
				})
				if s.chance(0.2) {
					s.nemesis.anywhere("move", func(at *node.Node, done func(*call.Error)) { at.Move(g, entry.Name, done) })
				}
			})
		}
	}
	s.pass(s.length)
	s.nemesis.heal()
	s.pass(3*span + call.DefaultTimeout)
	for _, g := range groups {
		s.callAt(s.byName["r1"], firstAdd(g)) // in case none has reached it
	}
	for _, g := range groups {
		s.mustEnd(g)
	}
	s.outlive(groups...)
	for _, g := range groups {
		s.mustRefuse(firstAdd(g))
	}
}
