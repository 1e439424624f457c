package stage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/history"
	"tagalong/internal/tools/sim"
	"tagalong/internal/wire"
)

// ExportParts fills the group past several parts, and exports it.
func (s *Stage) ExportParts() (parts [][]byte) {
	for range 5 {
		r := s.Put()
		r.Arg.Value = new(strings.Repeat("x", 400<<10))
		s.Do(s.Owner, r)
	}
	s.Demand("export", func(at *node.Node, done func(*call.Error)) {
		var take func([]byte, *call.Error)
		take = func(part []byte, err *call.Error) {
			if part == nil || err != nil {
				done(err)
				return
			}
			parts = append(parts, part)
			at.ContinueExport(s.G.Group, part, take)
		}
		parts = nil
		at.Export(s.G.Group, take)
	})
	return parts
}

// ImportAsItIs imports the group's own archive, so that any call which sees a change has seen half an import.
func (s *Stage) ImportAsItIs(parts [][]byte) {
	for _, part := range parts {
		if err := s.Command(s.D, func(at *node.Node, done func(*call.Error)) { at.Import(s.G.Group, part, done) }); err != nil {
			s.Failf("the import fails: %v", err)
		}
	}
}

func (s *Stage) Destroy(m *sim.Machine) {
	s.Records = append(s.Records, history.Record{DiskLoss: &history.DiskLoss{Node: m.Name, Start: history.Time(s.Now), End: history.Time(time.Hour)}})
	m.CrashKeeping(0)
	m.ReplaceDisk(sim.NewDisk())
}

// Unrecorded makes one attempt that the checker doesn't hear of. It gives the reply's code.
func (s *Stage) Unrecorded(entry *sim.Machine, g call.Group, method string, arg sim.Argument, id string, order call.Order) call.Code {
	reply := s.CallAt(entry, call.Request{Group: g, Method: method, Argument: sim.Encode(arg), ID: id, Order: order})
	if reply.Err != nil {
		return reply.Err.Code
	}
	return ""
}

func (s *Stage) SetStanding(standing member.Standing, machines ...*sim.Machine) {
	for _, m := range machines {
		s.Await(sim.ProgressWithin, func() string {
			if err := s.Command(s.ByName["r1"], func(at *node.Node, done func(*call.Error)) { at.SetStanding(m.Name, standing, done) }); err != nil {
				return err.Error()
			}
			return ""
		})
	}
}

// LoseInTurn wipes disks one at a time, as the assumptions allow.
func (s *Stage) LoseInTurn(machines ...*sim.Machine) {
	for _, m := range machines {
		m.ReplaceDisk(sim.NewDisk())
		m.Start()
		s.Pass(time.Second)
		s.Await(sim.RepairWithin, s.Weakness)
	}
}

// BearUnlisted has the stage's group born on most of its first voters, unknown to the others and to the directory. It gives those voters.
func (s *Stage) BearUnlisted(voters []*sim.Machine) (holders []*sim.Machine) {
	edgesFirst := slices.DeleteFunc(slices.Clone(voters), func(m *sim.Machine) bool { return m.Kind == member.Regional })
	holders = edgesFirst[:len(voters)/2+1]
	s.Isolate(holders...)
	s.Stranger().Must(s.Put(), holders[0], sim.ProgressWithin)
	return holders
}

// The function "fickle" is kv at whichever level it is deployed.
func DeployFickle(level call.Level) func(*node.Node, func(*call.Error)) {
	return func(at *node.Node, done func(*call.Error)) {
		manifest := sim.Functions["kv"].Manifest()
		manifest.Level = level
		at.Deploy("fickle", function.Code{Module: "release" + level.String(), Export: "kv"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	}
}

// DeployBrief deploys one of the simulator's functions under the name "brief".
func (s *Stage) DeployBrief(export string, level call.Level, span time.Duration) {
	s.Demand("deploy", s.Briefly(export, level, span))
	s.Pass(time.Second)
}

func (s *Stage) Briefly(export string, level call.Level, span time.Duration) func(*node.Node, func(*call.Error)) {
	manifest := sim.Functions[export].Manifest()
	manifest.Level, manifest.Lifespan, manifest.Feed = level, span, s.Fed
	module := fmt.Sprint("brief ", s.Unique())
	return func(at *node.Node, done func(*call.Error)) {
		at.Deploy("brief", function.Code{Module: module, Export: export}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	}
}

func (s *Stage) MintBrief(at *sim.Machine) call.Group { return Named("brief", s.Mint(at, "brief")) }

func FirstAdd(g call.Group) call.Request { return Invoking(g, "add", `{"key":"n","n":1}`, "first") }

func (s *Stage) Voting(g call.Group) bool {
	return slices.ContainsFunc(s.Machines, func(m *sim.Machine) bool { return m.Disk.VoterOf(g) != nil })
}

func (s *Stage) MustEnd(g call.Group) {
	s.Await(2*sim.RepairWithin, func() string {
		if s.Voting(g) {
			return fmt.Sprint(g, " keeps a voter")
		}
		return ""
	})
	s.MustRefuse(FirstAdd(g))
}

func (s *Stage) MustRefuse(req call.Request) {
	for _, m := range s.Machines {
		s.Await(sim.ProgressWithin, func() string {
			switch reply := s.CallAt(m, req); {
			case reply.Err == nil && reply.Saved != call.SavedLocal:
				s.Failf("%s of %s, which has ended, gives %s at %s", req.Method, req.Group, reply.Result, m.Name)
			case reply.Err == nil || reply.Err.Code != call.NotFound:
				return fmt.Sprintf("%s, which has ended, gives %v at %s", req.Group, reply.Err, m.Name)
			}
			return ""
		})
	}
}

// TraceOfName looks for a group's name in all that the disks hold, but for the last claims about each peer, which later ones replace.
func (s *Stage) TraceOfName(g call.Group) (found string) {
	for _, m := range s.Machines {
		m.Disk.Keys.Scan(func(key string, value []byte) bool {
			if keyspace.Space(key[0]) != keyspace.UnconfirmedWrites && strings.Contains(key+string(value), g.Name) {
				found = fmt.Sprintf("%s still has %s, at %q", m.Name, g, key)
			}
			return found == ""
		})
	}
	return found
}

func (s *Stage) PassEras(n int) {
	for range n {
		s.Sleep(61 * time.Minute)
		s.Pass(10 * time.Second)
	}
}

// Outlive lets eras pass until nothing is left of some groups.
func (s *Stage) Outlive(groups ...call.Group) {
	const eras = 8
	for era := 0; len(groups) > 0; era++ {
		if era == eras {
			s.Failf("%s", s.TraceOfName(groups[0]))
		}
		s.PassEras(1)
		groups = slices.DeleteFunc(slices.Clone(groups), func(g call.Group) bool { return s.TraceOfName(g) == "" })
	}
}

// Spare makes the stage's group one whose name a machine has just minted. It gives the first voters.
func (s *Stage) Spare(at *sim.Machine) (voters []*sim.Machine) {
	s.G = s.AddNamed(call.Group{Function: s.G.Function, Name: s.Mint(at, s.G.Function)}, sim.Functions[s.G.Function].Level)
	birth, _ := minted.Parse(state.GroupOf(s.G.Group))
	for _, voter := range birth.Voters {
		voters = append(voters, s.Machines[slices.IndexFunc(s.Machines, func(m *sim.Machine) bool { return member.IDOf(m.Name) == voter.Node })])
	}
	return voters
}

// SpareOnThree is spare as if the planner had chosen the stage's owner, a and b.
func (s *Stage) SpareOnThree() []*sim.Machine { return s.SpareOn(s.Owner, s.A, s.B) }

func (s *Stage) SpareOn(voters ...*sim.Machine) []*sim.Machine {
	birth, _ := minted.Parse(state.Group("kv/" + s.Mint(s.Owner, "kv")))
	birth.Voters = nil
	for _, m := range voters {
		birth.Voters = append(birth.Voters, state.VoterID{Node: member.IDOf(m.Name), Incarnation: 1})
	}
	s.Demand("record", func(at *node.Node, done func(*call.Error)) { at.AddBirthplace("kv", birth.Voters, done) })
	key := sim.Ask(s.Owner.Process, func(n *node.Node) []byte { return n.Setting("mint-key") })
	s.G = s.AddNamed(birth.Name(key, "kv", "g").Public(), call.Strict)
	return voters
}

// Hush loses the calls of some machines, and so keeps the directory from hearing what they know.
func (s *Stage) Hush(machines ...*sim.Machine) (lift func()) {
	return s.Once(s.Sever(&sim.Cut{Only: sim.KindsOf(wire.Call, wire.Consultation), Blocks: func(from, to *sim.Machine) bool {
		return slices.Contains(machines, from) && to.Kind == member.Regional
	}}))
}

// List has an edge pass the request to a regional, as its API does.
func (s *Stage) List(at *sim.Machine) (names []string, err *call.Error) {
	if at.Kind == member.Edge {
		down := Status(at).Down
		if i := slices.IndexFunc(s.Machines, func(m *sim.Machine) bool {
			return m.Kind == member.Regional && m.Process != nil && !slices.Contains(down, m.Name)
		}); i >= 0 {
			at = s.Machines[i]
		}
	}
	for cursor, more := "", true; more && err == nil; more = cursor != "" {
		err = s.Command(at, func(n *node.Node, done func(*call.Error)) {
			n.List(s.G.Function, cursor, service.LivingGroups, func(page []string, next string, err *call.Error) {
				names, cursor = append(names, page...), next
				done(err)
			})
		})
	}
	return names, err
}

// MoveUntilJoint begins a move, and returns once a machine has stored its joint config.
func (s *Stage) MoveUntilJoint(holder *sim.Machine, next ...*sim.Machine) {
	s.Pass(2 * time.Second)
	s.Voter(s.G, next...)
	if !s.Within(3*time.Second, func() bool { return holder.Disk.VoterOf(s.G.Group).Header.Config.Joint() }) {
		s.Failf("the move has no joint config")
	}
}

// HandOverAmidMove returns once the old voters hold a joint state of c, which is among the next ones with d.
func (s *Stage) HandOverAmidMove() {
	s.MoveUntilJoint(s.Owner, s.C, s.D, s.ByName["r1"])
	for _, m := range []*sim.Machine{s.Owner, s.A, s.B} {
		s.Within(3*time.Second, func() bool { return m.Disk.VoterOf(s.G.Group).Header.Position.Ballot.Owner == ID(s.C) })
	}
}

// PlayIn is for a test that needs another city than a story's.
func PlayIn(t *testing.T, c *city.City, play func(*Stage)) {
	t.Helper()
	t.Parallel()
	for seed := uint64(1); seed <= 3; seed++ {
		p := sim.Calm(c)
		p.Policy = placement.Static
		s := &Stage{World: sim.NewWorld(p, rand.New(rand.NewPCG(seed, 1)), TraceOf(seed))}
		if failure := s.Try(func() { play(s) }); failure != "" {
			t.Fatalf("take %d: %s", seed, failure)
		}
	}
}

// Drain waits as the command does.
func (s *Stage) Drain(m *sim.Machine, limit time.Duration) (over bool) {
	s.SetStanding(member.Draining, m)
	s.Pass(300 * ms)
	return s.Within(limit, func() bool {
		status := Status(m)
		return status.Voters == 0 && status.DrainAwaits == ""
	})
}

// RemoveTogether switches drained nodes off, and has both removals commit before any repair can come between them.
func (s *Stage) RemoveTogether(machines ...*sim.Machine) {
	for _, m := range machines {
		m.Crash()
		m.OldDisk = true
	}
	for _, m := range machines {
		s.Await(sim.ProgressWithin, func() string {
			if err := s.Command(s.ByName["r1"], func(at *node.Node, done func(*call.Error)) { at.RemoveDead(m.Name, true, done) }); err != nil {
				return err.Error()
			}
			return ""
		})
	}
}

func (s *Stage) NameInShardOf(g *sim.TrackedGroup) call.Group {
	for name := g.Group; ; {
		if name.Name = strconv.Itoa(s.Unique()); directory.Parent(state.GroupOf(name)) == directory.Parent(state.GroupOf(g.Group)) {
			return name
		}
	}
}

func (s *Stage) EdgesOf(voters []*sim.Machine) []*sim.Machine {
	return slices.DeleteFunc(slices.Clone(voters), func(m *sim.Machine) bool { return m.Kind == member.Regional })
}

func (s *Stage) Reinstate(machines ...*sim.Machine) {
	s.Heal()
	s.Pass(time.Second)
	s.SetStanding(member.Active, machines...)
}

func (s *Stage) AddRegional(name, domain, metro string) *sim.Machine {
	profile := s.Machines[0].Profile
	profile.Name, profile.Domain, profile.Metro = name, domain, metro
	m := s.AddMachine(profile)
	m.Start()
	s.Pass(time.Second)
	s.Await(sim.RepairWithin, s.Weakness)
	return m
}

func MessagesByKind(w *sim.World) map[string]uint64 {
	sum := map[string]uint64{}
	for _, m := range w.Machines {
		for kind, n := range Status(m).Messages {
			sum[kind] += n
		}
	}
	return sum
}
