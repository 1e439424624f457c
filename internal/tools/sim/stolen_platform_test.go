package sim

import (
	"encoding/json"
	"math"
	"strconv"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// In these stories c is the stolen edge, and tries for harm to the platform that would outlast it.

// namesake gives another name with a node's ID. It runs the hash backwards over some endings, and forwards until a beginning meets one.
func namesake(id member.ID) string {
	const inverseOfPrime = 899433627
	endings := map[member.ID]string{}
	for i := range 1 << 16 {
		ending, hash := strconv.Itoa(i*7919), uint32(id)
		for j := range ending {
			hash = hash*inverseOfPrime ^ uint32(ending[len(ending)-1-j])
		}
		endings[member.ID(hash)] = ending
	}
	for i := 0; ; i++ {
		if name := "x" + strconv.Itoa(i); endings[member.IDOf(name)] != "" {
			return name + endings[member.IDOf(name)]
		}
	}
}

// showLastBallot has the thief tell a group's voters of a ballot that only one more can pass. It then goes away, and each voter restarts.
func (s *stage) showLastBallot(group state.Group) {
	regionals := []*machine{s.byName["r1"], s.byName["r2"], s.byName["r3"]}
	s.pass(2 * time.Second)
	for _, m := range regionals {
		c := s.thiefsCall(group, "", nil)
		c.Op, c.Elect, c.Ballot = route.Touch, true, state.Ballot{Round: math.MaxUint64 - 1, Owner: m.id()}
		s.say(s.c, m, c)
	}
	s.isolate(s.c)
	for _, m := range regionals {
		s.restart(m)
		s.pass(3 * time.Second)
	}
}

var _ = stolenStories.tell(story{"a stolen edge shows the root the last ballot", strict, func(s *stage) {
	s.showLastBallot(directory.Root)
	s.publish("news")
}, []string{"an edge's call to a platform's group is taken whole"}},
	story{"a stolen edge leaves request records in the root and a shard", strict, func(s *stage) {
		group := state.GroupOf(s.g.Group)
		for _, c := range []*route.Call{s.rootCall("since", 0), s.thiefsCall(directory.Parent(group), directory.Get, wire.Encode(&directory.Request{Group: group}))} {
			c.ID, c.MayWrite = state.ParseRequestID("kept for ever"), true
			s.tellAll(c)
		}
	}, []string{"an edge's call to a platform's group is taken whole"}},
	story{"a stolen edge adds an entry under another name with its ID", strict, func(s *stage) {
		s.tellAll(s.rootCall("setting", fields{"Name": "restart/" + namesake(s.c.id()), "Value": []byte("x")}))
	}, []string{"an edge has entries under other names"}},
	story{"a stolen edge records shards that there can't be", strict, func(s *stage) {
		entry := entryOn(1, s.byName["r1"], s.byName["r2"], s.byName["r3"])
		for _, name := range []state.Group{"1024", "-1", "007", "x"} {
			s.tellAll(s.thiefsCall(directory.Root, directory.Birth, wire.Encode(&directory.Request{Group: directory.ShardFunction + "/" + name, Entry: entry})))
		}
	}, []string{"any name passes for a shard's"}},
	story{"a stolen edge has a regional hold a write for the root", strict, func(s *stage) {
		argument, _ := json.Marshal(fields{"Name": "forged", "Value": []byte("yes")})
		writes := []state.Write{{Position: 1, ID: state.NewRequestID(s.wallMillis(), s.rand), Run: state.Run{Method: "setting", Argument: argument}}}
		s.tellAll(&lie{wire.Hold, func(c *wire.Coder) {
			wire.String(c, new(directory.Root))
			wire.Uint(c, new(uint64(1)))
			wire.Fixed64(c, new(uint64(1)))
			new(s.c.birthVoter()).Code(c)
			new(s.b.birthVoter()).Code(c)
			wire.Uint(c, new(uint64(0)))
			wire.Slice(c, &writes)
		}})
		s.pass(40 * time.Second) // in which a buddy of the fifth release would push it
		if s.mustNotBeFooled(s.b); s.b.disk.voterOf(directory.Root.Public()).Header.Failing {
			s.failf("the root keeps the write")
		}
	}, nil})
