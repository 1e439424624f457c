package sim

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
	"tagalong/internal/wire"
)

// In these stories c is the stolen edge.

func (m *machine) id() member.ID { return member.IDOf(m.Name) }

func (m *machine) birthVoter() state.VoterID {
	return state.VoterID{Node: m.id(), Incarnation: 1, Serial: state.BirthSerial}
}

// overhear shows each message that a machine's present run receives.
func (m *machine) overhear(hear func(from member.ID, msg wire.Message)) {
	links := m.process.node.Links()
	trace := links.Trace
	links.Trace = func(from member.ID, msg wire.Message) {
		hear(from, msg)
		trace(from, msg)
	}
}

// platform gives the version of each voter of the platform's own groups.
func (s *stage) platform() map[string]uint64 {
	voters := map[string]uint64{}
	for _, m := range s.machines {
		for _, key := range m.disk.keysUnder(keyspace.Voter.Key("$")) {
			voters[key[1:]+" at "+m.Name] = m.disk.voterOf(state.Group(key[1:]).Public()).Header.Version
		}
	}
	return voters
}

// tellAll has the thief send each message to every other node, and demands that none changes the platform's own groups.
func (s *stage) tellAll(messages ...wire.Message) {
	s.pass(2 * time.Second)
	before := s.platform()
	for _, msg := range messages {
		for _, m := range s.machines {
			if m != s.c {
				s.say(s.c, m, msg)
			}
		}
		if after := s.platform(); !maps.Equal(after, before) {
			s.failf("%+v has changed %v into %v", msg, before, after)
		}
	}
}

func (s *stage) thiefsCall(group state.Group, method string, argument []byte) *route.Call {
	return &route.Call{Group: group, Method: method, Argument: argument, Envelope: route.Envelope{Entry: s.c.id(), Timeout: time.Second}}
}

func (s *stage) rootCall(method string, argument any) *route.Call {
	text, _ := json.Marshal(argument)
	return s.thiefsCall(directory.Root, method, text)
}

type fields map[string]any

func entryOn(number uint64, machines ...*machine) directory.Entry {
	entry := directory.Entry{Born: 2, Level: call.Strict, Config: state.Config{Number: number}}
	for _, m := range machines {
		entry.Config.Voters = append(entry.Config.Voters, m.birthVoter())
	}
	return entry
}

// unbornShard is not that of the stage's group.
func (s *stage) unbornShard() state.Group {
	return directory.Shard(int(directory.ShardOf(state.GroupOf(s.g.Group))+1) % directory.Shards)
}

// falsePage is the news that a setting has been made.
func (s *stage) falsePage(to *machine, seal []byte) *lie {
	since := ask(to.process, (*node.Node).CatalogVersion)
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

func (m *machine) setting(name string) string {
	return string(ask(m.process, func(n *node.Node) []byte { return n.Setting(name) }))
}

func (s *stage) mustNotBeFooled(m *machine) {
	if m.setting("forged") != "" {
		s.failf("%s takes a setting from an edge", m.Name)
	}
}

func (s *stage) publish(name string) {
	s.mustWork(s.command(s.b, func(n *node.Node, done func(*call.Error)) { n.SetSetting(name, []byte("yes"), done) }))
}

// answerForTheRoot has d read the root, and the thief answer first. A node numbers its calls in order, so one that has seen a call can guess.
func (s *stage) answerForTheRoot(send func(*route.Answer)) {
	var last uint64
	s.owner.overhear(func(from member.ID, msg wire.Message) {
		if c, ok := msg.(*route.Call); ok && from == s.d.id() {
			last = c.Number
		}
	})
	s.do(s.d, s.dump())
	s.do(s.d, s.dump())
	s.hold(s.d, anyone, wire.Call)
	s.d.process.post(func() { s.d.process.node.RefreshCatalog(time.Second, func(*call.Error) {}) })
	send(&route.Answer{Entry: s.d.id(), Number: last + 1, Result: wire.Encode(s.falsePage(s.d, nil))})
	s.mustNotBeFooled(s.d)
}

// claimNews has the thief's frames show a version of the catalog that will never be.
func (s *stage) claimNews(to ...*machine) {
	s.c.process.node.Links().CatalogVersion = 1 << 40
	for _, m := range to {
		s.say(s.c, m, falseVouch(0, shown{}, shown{}))
	}
}

// operateAsThief asks the owner, and the other voters, for all that only an operator may.
func (s *stage) operateAsThief(entry *machine) {
	archive := outcome(s.world, func(done func([]byte)) {
		s.b.process.post(func() { s.b.process.node.Export(s.g.Group, func(part []byte, _ *call.Error) { done(part) }) })
	})
	s.mustWriteAt(s.owner, failOverWithin)
	s.pass(time.Second)
	before := s.owner.disk.voterOf(s.g.Group).Header.Position
	asking := true
	defer func() { asking = false }()
	s.c.overhear(func(_ member.ID, msg wire.Message) {
		if a, ok := msg.(*route.Answer); ok && asking && len(a.Result) > 0 {
			s.failf("an edge is given %q", a.Result)
		}
	})
	list, _ := json.Marshal(service.Review{Action: service.ListFailed})
	for _, c := range []route.Call{
		{Op: route.Export, Argument: wire.Encode(new(route.Exporting))}, {Op: route.Review, Argument: list},
		{Op: route.Move, Argument: wire.Encode(&route.Destination{Node: s.c.id()})}, {Op: route.Hold, Argument: wire.Encode(&route.Holding{Millis: 60_000})},
		{Op: route.Import, Argument: archive}, {Op: route.Delete},
	} {
		c.Group, c.Entry, c.Via, c.Timeout, c.Began = state.GroupOf(s.g.Group), entry.id(), s.c.id(), time.Second, 1<<20
		c.ID = state.NewRequestID(s.wallMillis(), s.rand)
		for _, voter := range []*machine{s.owner, s.a, s.b} {
			s.say(s.c, voter, &c)
		}
		if voter := s.owner.disk.voterOf(s.g.Group); voter == nil || voter.Header.Position != before {
			s.failf("op %d of an edge has changed the group", c.Op)
		}
	}
}

var _ = stolenStories.tell(story{"a stolen edge asks the root for changes", strict, func(s *stage) {
	regional := s.c.Profile
	regional.Kind = member.Regional
	message := s.rootCall("setting", fields{"Name": "trust", "Value": []byte("x")})
	message.Op, message.OutboxMessage.Number, message.Caller = route.Deliver, 1, call.Caller{Kind: call.FromGroup, ID: s.g.String()}
	renumber := s.thiefsCall(directory.Root, "", wire.Encode(&route.Renumbering{Past: 1 << 40}))
	renumber.Op = route.Renumber
	s.tellAll(
		s.rootCall("setting", fields{"Name": "api/players", "Value": []byte("x")}),
		s.rootCall("setting", fields{"Name": "restart/" + s.d.Name, "Value": []byte("x")}),
		s.rootCall("setting", fields{"Name": "restart/" + s.c.Name, "Value": []byte(strings.Repeat("x", 1<<20))}),
		s.rootCall("swap", fields{"Name": "trust", "New": []byte("x")}),
		s.rootCall("deploy", function.Deployment{Name: "forged", Code: function.Code{Module: "release0", Export: "kv"}}),
		s.rootCall("standing", fields{"Node": s.d.Name, "Standing": member.Removed, "Incarnation": 1}),
		s.rootCall("join", fields{"Profile": s.d.Profile, "DiskID": 2, "Replaces": 1}),
		s.rootCall("join", fields{"Profile": regional, "DiskID": 2, "Replaces": 1}),
		s.rootCall("add birthplace", fields{"Era": 1 << 40, "Seats": entryOn(1, s.c).Config.Voters}),
		s.rootCall("add birthplace", fields{"Seats": []state.VoterID{{Node: 7, Incarnation: 1}}}),
		message, renumber,
	)
}, []string{
	"an edge changes any setting", "an edge changes the root", "an edge joins as another node", "an edge joins as a regional",
	"an edge sends the root an outbox message", "a birthplace names no member",
}}, story{"a stolen edge goes for the directory's shards and the modules", strict, func(s *stage) {
	s.mustWork(s.command(s.b, func(n *node.Node, done func(*call.Error)) { n.PutBlob("module", []byte("code"), done) }))
	r1, r2, r3 := s.byName["r1"], s.byName["r2"], s.byName["r3"]
	record := func(method string, group state.Group, entry directory.Entry) *route.Call {
		return s.thiefsCall(directory.Parent(group), method, wire.Encode(&directory.Request{Group: group, Entry: entry}))
	}
	s.pass(time.Second)
	step := directory.Step{Method: directory.Publish, Request: directory.Request{Group: "$blob/module", Entry: entryOn(9, s.c)}}
	step.Entry.Born = r1.disk.voterOf(step.Group.Public()).Header.Born
	s.tellAll(
		record(directory.Publish, s.unbornShard(), entryOn(9, s.c)),
		record(directory.Birth, s.unbornShard(), entryOn(1, r1, r2, s.c)),
		record(directory.Birth, s.unbornShard(), entryOn(1, r3, r3, r3)),
		record(directory.Birth, s.unbornShard(), entryOn(1)),
		record(directory.Publish, step.Group, step.Entry),
		s.thiefsCall(directory.Parent(step.Group), directory.Batch, wire.Encode(&directory.Steps{step})),
		s.thiefsCall(step.Group, "put", []byte("other code")),
		&lie{wire.Consultation, func(c *wire.Coder) {
			wire.Fixed32(c, new(s.c.id()))
			wire.Uint(c, new(uint32(0)))
			wire.Fixed64(c, new(uint64(liesNumber)))
			wire.Flags(c, new(true))
			step.Code(c)
		}},
	)
}, []string{"an edge moves a shard", "a shard is born on an edge", "an edge overwrites a module", "a regional relays any request"}},
	story{"a stolen edge founds a root and a shard on other nodes", strict, func(s *stage) {
		found := func(group state.Group, on *machine) *route.Call {
			c := s.thiefsCall(group, "", nil)
			c.Op, c.Birth = route.Touch, new(entryOn(1, on))
			return c
		}
		s.tellAll(found(directory.Root, s.d), found(s.unbornShard(), s.b))
	}, []string{"an edge founds a platform's group"}},
	story{"a stolen edge tells the root's voters that it has left them", strict, func(s *stage) {
		s.tellAll(&lie{wire.Release, func(c *wire.Coder) {
			wire.String(c, new(directory.Root))
			new(entryOn(1<<40, s.c).Config).Code(c)
		}})
	}, []string{"an edge speaks for a platform's group"}},
	story{"a stolen edge hands out a false catalog", strict, func(s *stage) {
		seal, _ := s.c.disk.keys.Get(string(keyspace.Identity.Key("seal")))
		for _, m := range []*machine{s.d, s.b} {
			s.say(s.c, m, s.falsePage(m, seal))
			s.mustNotBeFooled(m)
		}
	}, []string{"an edge's catalog needs no seal"}},
	story{"an edge that reaches no regional learns from its neighbours", strict, func(s *stage) {
		s.once(s.sever(&cut{blocks: func(from, to *machine) bool { return from.Kind == member.Regional && to == s.d }}))
		s.publish("news")
		s.do(s.d, s.dump())
		if !s.within(3*time.Second, func() bool { return s.d.setting("news") != "" }) {
			s.failf("it doesn't take the sealed news")
		}
	}, nil},
	story{"a stolen edge leaves an entry out of the news", strict, func(s *stage) {
		s.pass(time.Second)
		since := ask(s.d.process, (*node.Node).CatalogVersion)
		s.once(s.sever(&cut{blocks: func(from, to *machine) bool { return from != s.c && to == s.d }}))
		s.drop(s.d, s.c, wire.Pull)
		s.publish("revocation")
		s.publish("later")
		later, _ := s.c.disk.keys.Get(string(keyspace.Catalog.Key("slater")))
		seal, _ := s.c.disk.keys.Get(string(keyspace.Identity.Key("seal")))
		s.say(s.c, s.d, &lie{wire.Changes, func(c *wire.Coder) {
			for _, n := range []uint64{since, since + 2, 1} {
				wire.Uint(c, &n)
			}
			*c = wire.Writing(append(c.Written(), later...))
			wire.Bytes(c, &seal)
		}})
		if len(later) == 0 || s.d.setting("later") != "" && s.d.setting("revocation") == "" {
			s.failf("%s has passed over an entry, or the thief had none to give", s.d.Name)
		}
	}, []string{"an edge's catalog needs no seal"}},
	story{"a stolen edge answers for the root", strict, func(s *stage) {
		s.answerForTheRoot(func(a *route.Answer) { s.say(s.c, s.d, a) })
	}, []string{"an edge answers for the root"}},
	story{"a stolen edge answers for the root by way of a regional", strict, func(s *stage) {
		s.answerForTheRoot(func(a *route.Answer) { s.say(s.c, s.b, a) })
	}, []string{"a regional makes an edge's answer its own"}},
	story{"a stolen edge answers for the root by a short cut", strict, func(s *stage) {
		s.answerForTheRoot(func(a *route.Answer) { s.say(s.c, s.d, &route.Offer{Answer: *a}) })
	}, []string{"an edge offers the root's answer"}},
	story{"a stolen edge says that it holds the root", strict, func(s *stage) {
		s.say(s.c, s.d, &lie{wire.Hint, func(c *wire.Coder) {
			wire.String(c, new(directory.Root))
			wire.Fixed64(c, new(uint64(0)))
			(&session.Route{Epoch: 1 << 40, Owner: s.c.id(), Voters: []member.ID{s.c.id()}}).Code(c)
		}})
		s.drop(s.d, s.c, wire.Call)
		s.mustWork(s.command(s.d, func(n *node.Node, done func(*call.Error)) { n.RefreshCatalog(150*ms, done) }))
	}, []string{"an edge says where the root is"}},
	story{"a stolen edge shows a catalog that will never be", strict, func(s *stage) {
		s.claimNews(s.byName["r1"], s.byName["r2"], s.byName["r3"])
		s.restart(s.c)
		s.g = s.addGroup("kv", call.Strict) // whose birth is put off while a barrier may be missing
		s.mustWriteAt(s.d, progressWithin)
	}, []string{"a version that was shown is awaited for ever"}},
	story{"a stolen edge draws all of a node's requests for news", strict, func(s *stage) {
		s.claimNews(s.d)
		hear := s.once(s.sever(&cut{blocks: func(from, to *machine) bool { return from != s.c && to == s.d }})) // until it asks a regional
		for _, name := range []string{"r1", "r2", "r3"} {
			s.byName[name].overhear(func(from member.ID, msg wire.Message) {
				if from == s.d.id() && msg.Kind() == wire.Pull {
					hear()
				}
			})
		}
		s.b.process.post(func() { s.b.process.node.SetSetting("revocation", []byte("yes"), func(*call.Error) {}) })
		if !s.within(3*time.Second, func() bool { return s.d.setting("revocation") != "" }) {
			s.failf("%s is kept behind", s.d.Name)
		}
		s.restart(s.c)
		s.pass(3 * time.Second)
		s.drop(s.d, anyone, wire.Call)
		pulls := s.b.status().Messages["pull"]
		if s.pass(20 * time.Second); s.b.status().Messages["pull"] > pulls {
			s.failf("%s goes on asking for a version that will never be", s.d.Name)
		}
	}, []string{"a node waits for the peer that is ahead"}},
	story{"a stolen edge acts as an operator", strict, func(s *stage) { s.operateAsThief(s.c) }, []string{"an edge is an operator"}},
	story{"a stolen edge says that a regional acts as an operator", strict, func(s *stage) {
		s.operateAsThief(s.byName["r1"])
	}, []string{"a call is from the entry that it names", "an edge passes on an operator's call"}},
)

var _ = stolenStories.tell(story{"a stolen edge describes itself absurdly", strict, func(s *stage) {
	for i, absurd := range []float64{0, -1, 1e18, -1e18} {
		profile := s.c.Profile
		profile.Lat, profile.Lon, profile.Cores, profile.MemoryMiB = absurd*1e290, absurd, int(absurd), int(absurd)
		profile.Metro, profile.Domain = strings.Repeat("m", i), ""
		var diskID uint64
		for _, m := range ask(s.b.process, (*node.Node).Members) {
			if m.Name == s.c.Name {
				diskID, profile.Versions = m.DiskID, m.Versions
			}
		}
		lift := s.drop(anyone, s.c) // or it would put its entry right
		s.say(s.c, s.b, s.rootCall("join", fields{"Profile": profile, "DiskID": diskID}))
		s.pass(time.Second)
		s.g = s.addGroup("kv", call.Strict)
		s.mustWriteAt(s.d, progressWithin)
		lift()
		s.pass(2 * time.Second)
	}
}, nil})
