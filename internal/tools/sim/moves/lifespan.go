package moves

import (
	"slices"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell(
	stage.Story{Name: "a request is repeated after its group has left nothing behind", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployBrief("kv", sim.Pick(s.Rand, call.Strict, call.Bounded, call.Causal), 3*time.Second)
		g := s.MintBrief(s.Owner)
		s.Expect(s.Owner.Name, stage.FirstAdd(g), `{"count":1}`)
		s.Demand("move", func(at *node.Node, done func(*call.Error)) { at.Move(g, s.C.Name, done) })
		s.MustEnd(g)
		s.Outlive(g)
		s.MustRefuse(stage.FirstAdd(g))
		s.Restart(s.Owner) // which checks its census
		s.Outlive(g)
	}, Catches: []string{"a forgotten name is born again"}},

	stage.Story{Name: "a birth's messages come after its group has left nothing behind", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployBrief("kv", call.Strict, 3*time.Second)
		g := s.MintBrief(s.Owner)
		s.Jump(20 * time.Minute) // so the birth has the directory's word
		entry := s.ByName["r1"]
		var late []func()
		for _, m := range []*sim.Machine{s.Owner, s.A, s.C, s.D} {
			late = append(late, s.Hold(entry, m, wire.Call))
		}
		s.Send(entry, stage.FirstAdd(g), func(call.Reply) {})
		s.Pass(time.Second)
		s.Expect(s.Owner.Name, stage.FirstAdd(g), `{"count":1}`)
		for hours := time.Duration(1); hours < 8 && s.TraceOfName(g) != ""; hours++ {
			s.Pass(10 * time.Second)
			s.Jump(hours * 90 * time.Minute)
		}
		for _, deliver := range late {
			deliver()
		}
		if s.Within(5*time.Second, func() bool {
			return slices.ContainsFunc(s.Machines, func(m *sim.Machine) bool { voter := m.Disk.VoterOf(g); return voter != nil && voter.Header.Version > 0 })
		}) {
			s.Failf("a request has run again")
		}
		s.MustEnd(g)
	}, Catches: []string{"a spent name's voters begin again"}},

	stage.Story{Name: "a life span is over before a timer and a message", Kind: stage.Posting, Play: func(s *stage.Stage) {
		s.DeployBrief("post", call.Strict, time.Second)
		timed, sending := s.MintBrief(s.Owner), stage.Named("brief", "chosen")
		s.Expect(s.Owner.Name, stage.Invoking(timed, "arm", `{"key":"t","n":1,"lat":8000}`, ""), `{}`)
		s.Expect(s.Owner.Name, stage.Invoking(timed, "beat", `{"lat":500}`, ""), `{}`)
		s.Expect(s.Owner.Name, stage.Invoking(sending, "send", `{"key":"g","player":"later"}`, ""), `{}`)
		if s.Pass(6 * time.Second); !s.Voting(timed) || !s.Voting(sending) {
			s.Failf("a group has ended with work left")
		}
		s.Demand("deploy", func(at *node.Node, done func(*call.Error)) {
			at.Deploy("later", function.Code{Module: "release0", Export: "post"}, sim.Functions["post"].Manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
		})
		s.MustEnd(timed)
		s.MustEnd(sending)
		if got := s.CallAt(s.A, stage.Invoking(stage.Named("later", "g"), "audit", `{}`, "")); !strings.Contains(string(got.Result), `"got/brief/chosen":1`) {
			s.Failf("the receiver has %s, %v", got.Result, got.Err)
		}
	}, Catches: []string{"a group ends with work left"}},

	stage.Story{Name: "a voter is out for hours beyond a life span", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployBrief("kv", call.Strict, 3*time.Second)
		g := s.MintBrief(s.Owner)
		s.Expect(s.Owner.Name, stage.FirstAdd(g), `{"count":1}`)
		s.Pass(s.UpTo(time.Second))
		out := sim.Pick(s.Rand, s.Owner, s.A)
		out.Crash()
		s.Pass(10 * time.Second)
		s.PassEras(4)
		out.Start()
		s.MustEnd(g)
		s.Outlive(g)
	}},

	stage.Story{Name: "the directory hears of a group only hours beyond its life span", Kind: stage.Posting, Play: func(s *stage.Stage) {
		s.DeployBrief("post", call.Strict, time.Second)
		byShard := map[uint32]call.Group{}
		var ended, hidden call.Group
		for ended.Name == "" {
			hidden = s.MintBrief(s.Owner)
			shard := directory.ShardOf(state.GroupOf(hidden))
			ended, byShard[shard] = byShard[shard], hidden
		}
		s.Expect(s.Owner.Name, stage.Invoking(ended, "lease", `{"key":"k"}`, ""), `{}`)
		s.MustEnd(ended)
		back := s.Isolate(s.Owner, s.A, s.C, s.D)
		s.Expect(s.Owner.Name, stage.Invoking(hidden, "arm", `{"key":"t","n":1,"lat":86400000}`, ""), `{}`)
		for range 5 {
			s.PassEras(1)
			s.Pass(time.Minute) // in which the root gives up on the silent voters
		}
		back()
		s.Pass(10 * time.Second)
		s.Outlive(ended)
		s.Expect(s.B.Name, stage.Invoking(hidden, "audit", `{}`, ""), `{"counts":{"due/t":1}}`)
		if names, err := (&stage.Stage{World: s.World, G: &sim.TrackedGroup{Group: hidden}}).List(s.B); !slices.Equal(names, []string{hidden.Name}) {
			s.Failf("the directory lists %v, %v, though %s lives", names, err, hidden)
		}
	}, Catches: []string{"the horizon passes an unlisted group"}},

	stage.Story{Name: "names are forgotten beside an edge that is out for good", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployBrief("kv", call.Strict, 3*time.Second)
		far := s.Annex("far")
		byShard := map[uint32]call.Group{}
		var held, free call.Group
		for held.Name == "" {
			g := s.MintBrief(far)
			byShard[directory.ShardOf(state.GroupOf(g))] = g
			free = s.MintBrief(s.Owner)
			held = byShard[directory.ShardOf(state.GroupOf(free))]
		}
		s.Expect(far.Name, stage.FirstAdd(held), `{"count":1}`)
		s.MustEnd(held) // so it comes first in its shard's queue
		s.Expect(s.Owner.Name, stage.FirstAdd(free), `{"count":1}`)
		s.MustEnd(free)
		far.Crash()
		for range 5 {
			s.PassEras(1)
			s.Pass(time.Minute) // in which the root gives up on the silent voter
		}
		if trace := s.TraceOfName(free); trace != "" {
			s.Failf("%s", trace)
		}
		far.Start()
		s.Outlive(held)
		s.MustRefuse(stage.FirstAdd(free))
		s.MustRefuse(stage.FirstAdd(held))
	}, Catches: []string{"a name that lags holds up its shard"}},

	stage.Story{Name: "a message goes to a group that has left nothing behind", Kind: stage.Posting, Play: func(s *stage.Stage) {
		s.DeployBrief("post", call.Strict, time.Second)
		g := s.MintBrief(s.Owner)
		s.Expect(s.Owner.Name, stage.Invoking(g, "lease", `{"key":"k"}`, ""), `{}`)
		s.MustEnd(g)
		s.Outlive(g)
		sender := stage.Named("brief", "sender")
		s.Expect(s.Owner.Name, stage.Invoking(sender, "send", `{"key":"`+g.Name+`","player":"brief"}`, ""), `{}`)
		if s.Pass(5 * time.Second); s.TraceOfName(stage.Named("", "it may have run")) == "" || !s.Voting(sender) {
			s.Failf("the message isn't kept as one that may have run")
		}
		own := s.G
		s.G = &sim.TrackedGroup{Group: sender}
		if _, err := s.Review(service.Review{Action: service.DiscardFailed, IDs: s.AwaitFailed(1)}); err != nil {
			s.Failf("discard: %v", err)
		}
		s.G = own
		s.MustEnd(sender)
	}},

	stage.Story{Name: "a deploy takes a life span away while the voters are cut off", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployBrief("kv", call.Strict, 20*time.Second)
		g := s.MintBrief(s.Owner)
		s.Expect(s.Owner.Name, stage.FirstAdd(g), `{"count":1}`)
		back := s.Isolate(s.Owner, s.A, s.C, s.D)
		s.MustWork(s.Command(s.B, s.Briefly("kv", call.Strict, 0)))
		s.Pass(31 * time.Second)
		back()
		s.Pass(10 * time.Second)
		s.Expect(s.Owner.Name, stage.Invoking(g, "add", `{"key":"n","n":1}`, "second"), `{"count":2}`)
	}, Catches: []string{"a group ends by an old catalog"}},

	stage.Story{Name: "a group ends under a name that an older cluster minted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployBrief("kv", call.Strict, time.Second)
		own := s.MintBrief(s.Owner)
		birth, _ := minted.Parse(state.GroupOf(own))
		birth.Catalog += 1e6
		var foreign state.Group
		for ; foreign == "" || directory.ShardOf(foreign) != directory.ShardOf(state.GroupOf(own)); birth.Nonce++ {
			foreign = birth.Name([]byte("another key"), "brief", "")
		}
		for _, g := range []call.Group{foreign.Public(), own} {
			s.Expect(s.Owner.Name, stage.FirstAdd(g), `{"count":1}`)
			s.MustEnd(g)
		}
		s.Outlive(own)
		s.MustRefuse(stage.FirstAdd(foreign.Public()))
	}},

	stage.Story{Name: "a group with a feed is written once in its life span", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Fed = true
		s.DeployBrief("kv", call.Strict, 3*time.Second)
		g := stage.Named("brief", "fed")
		s.Expect(s.Owner.Name, stage.FirstAdd(g), `{"count":1}`)
		s.Pass(6 * time.Second)
		s.MustRefuse(stage.FirstAdd(g))
	}},

	stage.Story{Name: "groups are read and moved for a life span before their first write", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployBrief("kv", sim.Pick(s.Rand, call.Strict, call.Causal), 3*time.Second)
		chosen, late, unused := stage.Named("brief", "chosen"), s.MintBrief(s.Owner), s.MintBrief(s.Owner)
		for _, g := range []call.Group{chosen, late, unused} {
			s.CallAt(s.Owner, stage.Invoking(g, "dump", `{}`, ""))
			s.Demand("move", func(at *node.Node, done func(*call.Error)) { at.Move(g, s.C.Name, done) })
		}
		s.Pass(10 * time.Second)
		for _, g := range []call.Group{chosen, late} {
			s.Expect(s.Owner.Name, stage.FirstAdd(g), `{"count":1}`)
			s.MustEnd(g)
		}
		s.Outlive(late, unused)
	}},

	stage.Story{Name: "a repeating timer sends messages beyond a life span", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployBrief("reporter", call.Strict, 3*time.Second)
		g := s.MintBrief(s.Owner)
		s.Expect(s.Owner.Name, stage.FirstAdd(g), `{}`)
		s.MustEnd(g)
	}},

	stage.Story{Name: "deploys lengthen a life span, and take it away", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.DeployBrief("kv", call.Strict, 5*time.Second)
		first, second := stage.Named("brief", "first"), s.MintBrief(s.Owner)
		s.Expect(s.A.Name, stage.FirstAdd(first), `{"count":1}`)
		s.DeployBrief("kv", call.Strict, 15*time.Second)
		s.Pass(8 * time.Second)
		s.Expect(s.A.Name, stage.FirstAdd(first), `{"count":1}`)
		s.Expect(s.A.Name, stage.FirstAdd(second), `{"count":1}`)
		s.MustEnd(first)
		s.DeployBrief("kv", call.Strict, 0)
		s.PassEras(5)
		s.Expect(s.C.Name, stage.Invoking(second, "add", `{"key":"n","n":1}`, "second"), `{"count":2}`)
	}},
)
