package stolen

import (
	"encoding/json"
	"math"
	"strconv"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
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
func showLastBallot(s *stage.Stage, group state.Group) {
	regionals := []*sim.Machine{s.ByName["r1"], s.ByName["r2"], s.ByName["r3"]}
	s.Pass(2 * time.Second)
	for _, m := range regionals {
		c := thiefsCall(s, group, "", nil)
		c.Op, c.Elect, c.Ballot = route.Touch, true, state.Ballot{Round: math.MaxUint64 - 1, Owner: stage.ID(m)}
		say(s, s.C, m, c)
	}
	s.Isolate(s.C)
	for _, m := range regionals {
		s.Restart(m)
		s.Pass(3 * time.Second)
	}
}

var _ = Stories.Tell(stage.Story{Name: "a stolen edge shows the root the last ballot", Kind: stage.Strict, Play: func(s *stage.Stage) {
	showLastBallot(s, directory.Root)
	publish(s, "news")
}, Catches: []string{"an edge's call to a platform's group is taken whole"}},
	stage.Story{Name: "a stolen edge leaves request records in the root and a shard", Kind: stage.Strict, Play: func(s *stage.Stage) {
		group := state.GroupOf(s.G.Group)
		for _, c := range []*route.Call{rootCall(s, "since", 0), thiefsCall(s, directory.Parent(group), directory.Get, wire.Encode(&directory.Request{Group: group}))} {
			c.ID, c.MayWrite = state.ParseRequestID("kept for ever"), true
			tellAll(s, c)
		}
	}, Catches: []string{"an edge's call to a platform's group is taken whole"}},
	stage.Story{Name: "a stolen edge adds an entry under another name with its ID", Kind: stage.Strict, Play: func(s *stage.Stage) {
		tellAll(s, rootCall(s, "setting", fields{"Name": "restart/" + namesake(stage.ID(s.C)), "Value": []byte("x")}))
	}, Catches: []string{"an edge has entries under other names"}},
	stage.Story{Name: "a stolen edge records shards that there can't be", Kind: stage.Strict, Play: func(s *stage.Stage) {
		entry := entryOn(1, s.ByName["r1"], s.ByName["r2"], s.ByName["r3"])
		for _, name := range []state.Group{"1024", "-1", "007", "x"} {
			tellAll(s, thiefsCall(s, directory.Root, directory.Birth, wire.Encode(&directory.Request{Group: directory.ShardFunction + "/" + name, Entry: entry})))
		}
	}, Catches: []string{"any name passes for a shard's"}},
	stage.Story{Name: "a stolen edge has a regional hold a write for the root", Kind: stage.Strict, Play: func(s *stage.Stage) {
		argument, _ := json.Marshal(fields{"Name": "forged", "Value": []byte("yes")})
		writes := []state.Write{{Position: 1, ID: state.NewRequestID(s.WallMillis(), s.Rand), Run: state.Run{Method: "setting", Argument: argument}}}
		tellAll(s, &lie{wire.Hold, func(c *wire.Coder) {
			wire.String(c, new(directory.Root))
			wire.Uint(c, new(uint64(1)))
			wire.Fixed64(c, new(uint64(1)))
			new(birthVoter(s.C)).Code(c)
			new(birthVoter(s.B)).Code(c)
			wire.Uint(c, new(uint64(0)))
			wire.Slice(c, &writes)
		}})
		s.Pass(40 * time.Second) // in which a buddy of the fifth release would push it
		if mustNotBeFooled(s, s.B); s.B.Disk.VoterOf(directory.Root.Public()).Header.Failing {
			s.Failf("the root keeps the write")
		}
	}})
