package stolen

import (
	"encoding/json"
	"maps"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/session"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func birthVoter(m *sim.Machine) state.VoterID {
	return state.VoterID{Node: stage.ID(m), Incarnation: 1, Serial: state.BirthSerial}
}

// platform gives the version of each voter of the platform's own groups.
func platform(s *stage.Stage) map[string]uint64 {
	voters := map[string]uint64{}
	for _, m := range s.Machines {
		for _, key := range m.Disk.KeysUnder(keyspace.Voter.Key("$")) {
			voters[key[1:]+" at "+m.Name] = m.Disk.VoterOf(state.Group(key[1:]).Public()).Header.Version
		}
	}
	return voters
}

// tellAll has the thief send each message to every other node, and demands that none changes the platform's own groups.
func tellAll(s *stage.Stage, messages ...wire.Message) {
	s.Pass(2 * time.Second)
	before := platform(s)
	for _, msg := range messages {
		for _, m := range s.Machines {
			if m != s.C {
				say(s, s.C, m, msg)
			}
		}
		if after := platform(s); !maps.Equal(after, before) {
			s.Failf("%+v has changed %v into %v", msg, before, after)
		}
	}
}

func thiefsCall(s *stage.Stage, group state.Group, method string, argument []byte) *route.Call {
	return &route.Call{Group: group, Method: method, Argument: argument, Envelope: route.Envelope{Entry: stage.ID(s.C), Timeout: time.Second}}
}

func rootCall(s *stage.Stage, method string, argument any) *route.Call {
	text, _ := json.Marshal(argument)
	return thiefsCall(s, directory.Root, method, text)
}

type fields map[string]any

func entryOn(number uint64, machines ...*sim.Machine) directory.Entry {
	entry := directory.Entry{Born: 2, Level: call.Strict, Config: state.Config{Number: number}}
	for _, m := range machines {
		entry.Config.Voters = append(entry.Config.Voters, birthVoter(m))
	}
	return entry
}

// unbornShard is not that of the stage's group.
func unbornShard(s *stage.Stage) state.Group {
	return directory.Shard(int(directory.ShardOf(state.GroupOf(s.G.Group))+1) % directory.Shards)
}

// falsePage is the news that a setting has been made.
func falsePage(s *stage.Stage, to *sim.Machine, seal []byte) *lie {
	since := sim.Ask(to.Process, (*node.Node).CatalogVersion)
	return &lie{wire.Changes, func(c *wire.Coder) {
		for _, n := range []uint64{since, since + 1, 1} {
			wire.Uint(c, &n)
		}
		wire.String(c, new("sforged"))
		wire.Uint(c, new(since+1))
		wire.Bytes(c, new([]byte("yes")))
		wire.Bytes(c, &seal)
	}}
}

func setting(m *sim.Machine, name string) string {
	return string(sim.Ask(m.Process, func(n *node.Node) []byte { return n.Setting(name) }))
}

func mustNotBeFooled(s *stage.Stage, m *sim.Machine) {
	if setting(m, "forged") != "" {
		s.Failf("%s takes a setting from an edge", m.Name)
	}
}

func publish(s *stage.Stage, name string) {
	s.MustWork(s.Command(s.B, func(n *node.Node, done func(*call.Error)) { n.SetSetting(name, []byte("yes"), done) }))
}

// answerForTheRoot has d read the root, and the thief answer first. A node numbers its calls in order, so one that has seen a call can guess.
func answerForTheRoot(s *stage.Stage, send func(*route.Answer)) {
	var last uint64
	stage.Overhear(s.Owner, func(from member.ID, msg wire.Message) {
		if c, ok := msg.(*route.Call); ok && from == stage.ID(s.D) {
			last = c.Number
		}
	})
	s.Do(s.D, s.Dump())
	s.Do(s.D, s.Dump())
	s.Hold(s.D, stage.Anyone, wire.Call)
	s.D.Process.Post(func() { s.D.Process.Node.RefreshCatalog(time.Second, func(*call.Error) {}) })
	send(&route.Answer{Entry: stage.ID(s.D), Number: last + 1, Result: wire.Encode(falsePage(s, s.D, nil))})
	mustNotBeFooled(s, s.D)
}

// claimNews has the thief's frames show a version of the catalog that will never be.
func claimNews(s *stage.Stage, to ...*sim.Machine) {
	s.C.Process.Node.Links().CatalogVersion = 1 << 40
	for _, m := range to {
		say(s, s.C, m, falseVouch(0, shown{}, shown{}))
	}
}

// operateAsThief asks the owner, and the other voters, for all that only an operator may.
func operateAsThief(s *stage.Stage, entry *sim.Machine) {
	archive := sim.Outcome(s.World, func(done func([]byte)) {
		s.B.Process.Post(func() { s.B.Process.Node.Export(s.G.Group, func(part []byte, _ *call.Error) { done(part) }) })
	})
	s.MustWriteAt(s.Owner, sim.FailOverWithin)
	s.Pass(time.Second)
	before := s.Owner.Disk.VoterOf(s.G.Group).Header.Position
	asking := true
	defer func() { asking = false }()
	stage.Overhear(s.C, func(_ member.ID, msg wire.Message) {
		if a, ok := msg.(*route.Answer); ok && asking && len(a.Result) > 0 {
			s.Failf("an edge is given %q", a.Result)
		}
	})
	list, _ := json.Marshal(service.Review{Action: service.ListFailed})
	for _, c := range []route.Call{
		{Op: route.Export, Argument: wire.Encode(new(route.Exporting))}, {Op: route.Review, Argument: list},
		{Op: route.Move, Argument: wire.Encode(&route.Destination{Node: stage.ID(s.C)})}, {Op: route.Hold, Argument: wire.Encode(&route.Holding{Millis: 60_000})},
		{Op: route.Import, Argument: archive}, {Op: route.Delete},
		{Op: 19}, {Op: 255}, // which no release has
	} {
		c.Group, c.Entry, c.Via, c.Timeout, c.Began = state.GroupOf(s.G.Group), stage.ID(entry), stage.ID(s.C), time.Second, 1<<20
		c.ID = state.NewRequestID(s.WallMillis(), s.Rand)
		for _, voter := range []*sim.Machine{s.Owner, s.A, s.B} {
			say(s, s.C, voter, &c)
		}
		if voter := s.Owner.Disk.VoterOf(s.G.Group); voter == nil || voter.Header.Position != before {
			s.Failf("op %d of an edge has changed the group", c.Op)
		}
	}
}

var _ = Stories.Tell(stage.Story{Name: "a stolen edge asks the root for changes", Kind: stage.Strict, Play: func(s *stage.Stage) {
	regional, moved, disks := s.C.Profile, s.D.Profile, map[string]uint64{}
	regional.Kind, moved.Domain = member.Regional, "elsewhere"
	for _, m := range sim.Ask(s.B.Process, (*node.Node).Members) {
		disks[m.Name] = m.DiskID
	}
	message := rootCall(s, "setting", fields{"Name": "trust", "Value": []byte("x")})
	message.Op, message.OutboxMessage.Number, message.Caller = route.Deliver, 1, call.Caller{Kind: call.FromGroup, ID: s.G.String()}
	renumber := thiefsCall(s, directory.Root, "", wire.Encode(&route.Renumbering{Past: 1 << 40}))
	renumber.Op = route.Renumber
	tellAll(s,
		rootCall(s, "setting", fields{"Name": "api/players", "Value": []byte("x")}),
		rootCall(s, "setting", fields{"Name": "restart/" + s.D.Name, "Value": []byte("x")}),
		rootCall(s, "setting", fields{"Name": "restart/" + s.C.Name, "Value": []byte(strings.Repeat("x", 1<<20))}),
		rootCall(s, "swap", fields{"Name": "trust", "New": []byte("x")}),
		rootCall(s, "deploy", function.Deployment{Name: "forged", Code: function.Code{Module: "release0", Export: "kv"}}),
		rootCall(s, "standing", fields{"Node": s.D.Name, "Standing": member.Removed, "Incarnation": 1}),
		rootCall(s, "join", fields{"Profile": s.D.Profile, "DiskID": 2, "Replaces": 1}),
		rootCall(s, "join", fields{"Profile": regional, "DiskID": 2, "Replaces": 1}),
		// These retire no disk, so they need no judgement.
		rootCall(s, "standing", fields{"Node": s.D.Name, "Standing": member.Draining, "Incarnation": 1}),
		rootCall(s, "join", fields{"Profile": moved, "DiskID": disks[s.D.Name]}),
		rootCall(s, "join", fields{"Profile": regional, "DiskID": disks[s.C.Name]}),
		rootCall(s, "add birthplace", fields{"Era": 1 << 40, "Seats": entryOn(1, s.C).Config.Voters}),
		rootCall(s, "add birthplace", fields{"Seats": []state.VoterID{{Node: 7, Incarnation: 1}}}),
		message, renumber,
	)
}, Catches: []string{
	"an edge changes any setting", "an edge changes the root", "an edge joins as another node", "an edge joins as a regional",
	"an edge sends the root an outbox message", "a birthplace names no member",
}}, stage.Story{Name: "a stolen edge goes for the directory's shards and the modules", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.MustWork(s.Command(s.B, func(n *node.Node, done func(*call.Error)) { n.PutBlob("module", []byte("code"), done) }))
	r1, r2, r3 := s.ByName["r1"], s.ByName["r2"], s.ByName["r3"]
	record := func(method string, group state.Group, entry directory.Entry) *route.Call {
		return thiefsCall(s, directory.Parent(group), method, wire.Encode(&directory.Request{Group: group, Entry: entry}))
	}
	s.Pass(time.Second)
	step := directory.Step{Method: directory.Publish, Request: directory.Request{Group: "$blob/module", Entry: entryOn(9, s.C)}}
	step.Entry.Born = r1.Disk.VoterOf(step.Group.Public()).Header.Born
	tellAll(s,
		record(directory.Publish, unbornShard(s), entryOn(9, s.C)),
		record(directory.Birth, unbornShard(s), entryOn(1, r1, r2, s.C)),
		record(directory.Birth, unbornShard(s), entryOn(1, r3, r3, r3)),
		record(directory.Birth, unbornShard(s), entryOn(1)),
		record(directory.Publish, step.Group, step.Entry),
		thiefsCall(s, directory.Parent(step.Group), directory.Batch, wire.Encode(&directory.Steps{step})),
		thiefsCall(s, step.Group, "put", []byte("other code")),
		&lie{wire.Consultation, func(c *wire.Coder) {
			wire.Fixed32(c, new(stage.ID(s.C)))
			wire.Uint(c, new(uint32(0)))
			wire.Fixed64(c, new(uint64(liesNumber)))
			wire.Flags(c, new(true))
			step.Code(c)
		}},
	)
}, Catches: []string{"an edge moves a shard", "a shard is born on an edge", "an edge overwrites a module", "a regional relays any request"}},
	stage.Story{Name: "a stolen edge founds a root and a shard on other nodes", Kind: stage.Strict, Play: func(s *stage.Stage) {
		found := func(group state.Group, on *sim.Machine) *route.Call {
			c := thiefsCall(s, group, "", nil)
			c.Op, c.Birth = route.Touch, new(entryOn(1, on))
			return c
		}
		tellAll(s, found(directory.Root, s.D), found(unbornShard(s), s.B))
	}, Catches: []string{"an edge founds a platform's group"}},
	stage.Story{Name: "a stolen edge tells the root's voters that it has left them", Kind: stage.Strict, Play: func(s *stage.Stage) {
		tellAll(s, &lie{wire.Release, func(c *wire.Coder) {
			wire.String(c, new(directory.Root))
			new(entryOn(1<<40, s.C).Config).Code(c)
		}})
	}, Catches: []string{"an edge speaks for a platform's group"}},
	stage.Story{Name: "a stolen edge hands out a false catalog", Kind: stage.Strict, Play: func(s *stage.Stage) {
		seal, _ := s.C.Disk.Keys.Get(string(keyspace.Identity.Key("seal")))
		for _, m := range []*sim.Machine{s.D, s.B} {
			say(s, s.C, m, falsePage(s, m, seal))
			mustNotBeFooled(s, m)
		}
	}, Catches: []string{"an edge's catalog needs no seal"}},
	stage.Story{Name: "an edge that reaches no regional learns from its neighbours", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Once(s.Sever(&sim.Cut{Blocks: func(from, to *sim.Machine) bool { return from.Kind == member.Regional && to == s.D }}))
		publish(s, "news")
		s.Do(s.D, s.Dump())
		if !s.Within(3*time.Second, func() bool { return setting(s.D, "news") != "" }) {
			s.Failf("it doesn't take the sealed news")
		}
	}},
	stage.Story{Name: "a stolen edge leaves an entry out of the news", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Pass(time.Second)
		since := sim.Ask(s.D.Process, (*node.Node).CatalogVersion)
		s.Once(s.Sever(&sim.Cut{Blocks: func(from, to *sim.Machine) bool { return from != s.C && to == s.D }}))
		s.Drop(s.D, s.C, wire.Pull)
		publish(s, "revocation")
		publish(s, "later")
		later, _ := s.C.Disk.Keys.Get(string(keyspace.Catalog.Key("slater")))
		seal, _ := s.C.Disk.Keys.Get(string(keyspace.Identity.Key("seal")))
		say(s, s.C, s.D, &lie{wire.Changes, func(c *wire.Coder) {
			for _, n := range []uint64{since, since + 2, 1} {
				wire.Uint(c, &n)
			}
			*c = wire.Writing(append(c.Written(), later...))
			wire.Bytes(c, &seal)
		}})
		if len(later) == 0 || setting(s.D, "later") != "" && setting(s.D, "revocation") == "" {
			s.Failf("%s has passed over an entry, or the thief had none to give", s.D.Name)
		}
	}, Catches: []string{"an edge's catalog needs no seal"}},
	stage.Story{Name: "a stolen edge answers for the root", Kind: stage.Strict, Play: func(s *stage.Stage) {
		answerForTheRoot(s, func(a *route.Answer) { say(s, s.C, s.D, a) })
	}, Catches: []string{"an edge answers for the root"}},
	stage.Story{Name: "a stolen edge answers for the root by way of a regional", Kind: stage.Strict, Play: func(s *stage.Stage) {
		answerForTheRoot(s, func(a *route.Answer) { say(s, s.C, s.B, a) })
	}, Catches: []string{"a regional makes an edge's answer its own"}},
	stage.Story{Name: "a stolen edge answers for the root by a short cut", Kind: stage.Strict, Play: func(s *stage.Stage) {
		answerForTheRoot(s, func(a *route.Answer) { say(s, s.C, s.D, &route.Offer{Answer: *a}) })
	}, Catches: []string{"an edge offers the root's answer"}},
	stage.Story{Name: "a stolen edge says that it holds the root", Kind: stage.Strict, Play: func(s *stage.Stage) {
		say(s, s.C, s.D, &lie{wire.Hint, func(c *wire.Coder) {
			wire.String(c, new(directory.Root))
			wire.Fixed64(c, new(uint64(0)))
			(&session.Route{Epoch: 1 << 40, Owner: stage.ID(s.C), Voters: []member.ID{stage.ID(s.C)}}).Code(c)
		}})
		s.Drop(s.D, s.C, wire.Call)
		s.MustWork(s.Command(s.D, func(n *node.Node, done func(*call.Error)) { n.RefreshCatalog(150*ms, done) }))
	}, Catches: []string{"an edge says where the root is"}},
	stage.Story{Name: "a stolen edge shows a catalog that will never be", Kind: stage.Strict, Play: func(s *stage.Stage) {
		claimNews(s, s.ByName["r1"], s.ByName["r2"], s.ByName["r3"])
		s.Restart(s.C)
		s.G = s.AddGroup("kv", call.Strict) // whose birth is put off while a barrier may be missing
		s.MustWriteAt(s.D, sim.ProgressWithin)
	}, Catches: []string{"a version that was shown is awaited for ever"}},
	stage.Story{Name: "a stolen edge draws all of a node's requests for news", Kind: stage.Strict, Play: func(s *stage.Stage) {
		claimNews(s, s.D)
		hear := s.Once(s.Sever(&sim.Cut{Blocks: func(from, to *sim.Machine) bool { return from != s.C && to == s.D }})) // until it asks a regional
		for _, name := range []string{"r1", "r2", "r3"} {
			stage.Overhear(s.ByName[name], func(from member.ID, msg wire.Message) {
				if from == stage.ID(s.D) && msg.Kind() == wire.Pull {
					hear()
				}
			})
		}
		s.B.Process.Post(func() { s.B.Process.Node.SetSetting("revocation", []byte("yes"), func(*call.Error) {}) })
		if !s.Within(3*time.Second, func() bool { return setting(s.D, "revocation") != "" }) {
			s.Failf("%s is kept behind", s.D.Name)
		}
		s.Restart(s.C)
		s.Pass(3 * time.Second)
		s.Drop(s.D, stage.Anyone, wire.Call)
		pulls := stage.Status(s.B).Messages["pull"]
		if s.Pass(20 * time.Second); stage.Status(s.B).Messages["pull"] > pulls {
			s.Failf("%s goes on asking for a version that will never be", s.D.Name)
		}
	}, Catches: []string{"a node waits for the peer that is ahead"}},
	stage.Story{Name: "a stolen edge acts as an operator", Kind: stage.Strict, Play: func(s *stage.Stage) { operateAsThief(s, s.C) }, Catches: []string{"an edge is an operator"}},
	stage.Story{Name: "a stolen edge says that a regional acts as an operator", Kind: stage.Strict, Play: func(s *stage.Stage) {
		operateAsThief(s, s.ByName["r1"])
	}, Catches: []string{"a call is from the entry that it names", "an edge passes on an operator's call"}},
)

var _ = Stories.Tell(stage.Story{Name: "a stolen edge describes itself absurdly", Kind: stage.Strict, Play: func(s *stage.Stage) {
	for i, absurd := range []float64{0, -1, 1e18, -1e18} {
		profile := s.C.Profile
		profile.Lat, profile.Lon, profile.Cores, profile.MemoryMiB = absurd*1e290, absurd, int(absurd), int(absurd)
		profile.Metro, profile.Domain = strings.Repeat("m", i), ""
		var diskID uint64
		for _, m := range sim.Ask(s.B.Process, (*node.Node).Members) {
			if m.Name == s.C.Name {
				diskID, profile.Versions = m.DiskID, m.Versions
			}
		}
		lift := s.Drop(stage.Anyone, s.C) // or it would put its entry right
		say(s, s.C, s.B, rootCall(s, "join", fields{"Profile": profile, "DiskID": diskID}))
		s.Pass(time.Second)
		s.G = s.AddGroup("kv", call.Strict)
		s.MustWriteAt(s.D, sim.ProgressWithin)
		lift()
		s.Pass(2 * time.Second)
	}
}})
