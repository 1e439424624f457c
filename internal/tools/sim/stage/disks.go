package stage

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/operate"
	"tagalong/internal/tools/sim"
)

func (s *Stage) AmidMove(m *sim.Machine) bool {
	voter := m.Disk.VoterOf(s.G.Group)
	return voter != nil && voter.Header.Config.Joint()
}

// DeployAs deploys a native function of the simulator's under a name, with every method open to players or to none.
func (s *Stage) DeployAs(name, export string, access function.Access) {
	manifest := sim.Functions[export].Manifest()
	for name, m := range manifest.Methods {
		m.Access = access
		manifest.Methods[name] = m
	}
	err := s.Command(s.B, func(at *node.Node, done func(*call.Error)) {
		at.Deploy(name, function.Code{Module: export, Export: export}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	})
	if err != nil {
		s.Failf("the deploy of %s fails: %v", export, err)
	}
	s.Pass(time.Second)
}

// PutEverywhere makes a write, and lets it reach every disk.
func (s *Stage) PutEverywhere() *sim.Request {
	put := s.Put()
	s.Do(s.Owner, put)
	s.Pass(time.Second)
	return put
}

// AwaitMended waits until every replica of the group is sound again. No disk may be given up for that.
func (s *Stage) AwaitMended() {
	s.Await(sim.ProgressWithin, func() string {
		for _, m := range s.Machines {
			if voter := m.Disk.VoterOf(s.G.Group); voter != nil && voter.Header.Exists() && state.Sum(voter.Slot.In(m.Disk)) != voter.Header.Checksum {
				return m.Name + " still has its damaged replica"
			}
		}
		return s.Weakness()
	})
	if s.Stats["disks condemned"] > 0 {
		s.Failf("a disk was given up for one replica")
	}
}

// AwaitCopiedAgain is for a replica that stays on its machine.
func (s *Stage) AwaitCopiedAgain(m *sim.Machine, damaged state.Slot) {
	s.Await(sim.ProgressWithin, func() string {
		if voter := m.Disk.VoterOf(s.G.Group); len(m.Disk.KeysUnder(sim.SlotPrefix(damaged))) > 0 || voter == nil || voter.Header.Version == 0 {
			return "the damaged replica has not been replaced"
		}
		return s.Weakness()
	})
}

// LoseForGood destroys the machines' disks, gives up the groups that need them, and lets them in again empty.
func (s *Stage) LoseForGood(machines ...*sim.Machine) {
	for _, m := range machines {
		s.Destroy(m)
	}
	s.WriteOff(machines...)
	s.SetStanding(member.Active, machines...)
	for _, m := range machines {
		m.Start()
	}
}

func (s *Stage) MustGet(code call.Code, reply call.Reply) {
	if reply.Err == nil && code != "" || reply.Err != nil && reply.Err.Code != code {
		s.Failf("a call gets %s and %v, not %q", reply.Result, reply.Err, code)
	}
}

// Freeze pauses a machine as a hypervisor does, so that its clocks miss the time. Its date may be set right afterwards.
func (s *Stage) Freeze(m *sim.Machine, meanwhile func(), setsDate bool) {
	began, resume := s.Now, m.Pause()
	meanwhile()
	s.Pass(began + 3*time.Second - s.Now)
	missed := s.Now - began
	if m.Process.BootedAt -= missed; !setsDate {
		m.Skew -= missed
	}
	resume()
}

// ReadAfterFreeze reads at a cut-off node whose proof has run out during a freeze.
func ReadAfterFreeze(s *Stage, m *sim.Machine, setsDate, tellsTime bool) {
	s.UseCopy(m)
	s.Isolate(m)
	s.Freeze(m, func() { s.Stranger().Must(s.Put(), s.A, sim.FailOverWithin); s.Pass(2100 * ms) }, setsDate)
	read := s.Dump()
	read.HidesTime = !tellsTime
	s.Do(m, read)
}

// PlayCausal plays seeds on two causal groups, with faults that the test adds to those drawn.
func PlayCausal(t *testing.T, adjust func(*sim.World)) {
	for seed := *FirstTake; seed < *FirstTake+2**Takes; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 4))
			w := sim.NewWorld(sim.DrawPlan(rng), rng, TraceOf(seed))
			failure := w.Try(func() {
				w.Found()
				w.AddGroup("kv", call.Causal)
				w.AddGroup("presence", call.Causal)
				w.Nemesis.Begin(w)
				w.Nemesis.Kit = maps.Clone(sim.Faults)
				adjust(w)
				for range w.Players {
					w.NewClient(sim.Pick(rng, w.Machines...)).Play()
				}
				w.Within(time.Hour, func() bool { return w.Now >= w.Nemesis.Until })
				w.Nemesis.Heal()
				w.Conclude()
			})
			if t.Log(w.Stats["sessions lost"], "sessions lost"); failure != "" {
				t.Fatal(failure)
			}
		})
	}
}

// No rule can make every run safe in which a machine goes back with its memory, or most of a group's disks go back.
// In these stories some sign of it is left, and must be heeded.

// GoBackWithMemory has a's machine go back to before a write that only the owner shares. Only the company has heard from it since.
// It ends with the owner out, and a about to start.
func (s *Stage) GoBackWithMemory(meanwhile func(), company ...*sim.Machine) {
	s.Remember()
	s.Pass(time.Second)
	s.Isolate(append(company, s.Owner, s.A)...)
	s.Pass(time.Second)
	s.A.Crash()
	copied, memory := s.A.Disk.AfterCrash(0), s.A.Watermark
	s.A.Start()
	s.MustWriteAt(s.Owner, 2*sim.FailOverWithin)
	meanwhile()
	s.Pass(5 * time.Second)
	s.A.ReplaceDisk(copied)
	s.A.Watermark, s.Blind = memory, false
	s.LeaveOnly(s.Owner)
}

// StartAndUrge keeps urging a voter to go on without the write.
func (s *Stage) StartAndUrge(m *sim.Machine, d time.Duration) {
	s.A.Start()
	s.D.Start()
	for end := s.Now + d; s.Now < end; s.Pass(100 * ms) {
		m.Campaign(s.G)
		s.Begin(m, s.Dump())
	}
}

// MoveOff is settleOn for a cluster that isn't whole. It ends once a machine has given up its voter.
func (s *Stage) MoveOff(leaving *sim.Machine, voters ...*sim.Machine) {
	s.Await(sim.ProgressWithin, func() string {
		s.Voter(s.G, voters...)
		if s.Pass(300 * ms); leaving.Disk.VoterOf(s.G.Group) != nil {
			return leaving.Name + " keeps its voter"
		}
		return ""
	})
}

func (s *Stage) RemoveInOrder(m *sim.Machine) {
	m.OldDisk, s.Nemesis.Drained = true, m
	s.SetStanding(member.Removed, m)
	s.Pass(time.Second)
}

// SpareBeforePowerCut gives the first voters of a name that is still unused once the cluster is healthy again.
func (s *Stage) SpareBeforePowerCut() []*sim.Machine {
	voters := s.Spare(s.C)
	s.Pass(time.Second)
	s.KeepsMemory = false
	for _, m := range s.Machines {
		s.Restart(m)
	}
	s.Await(sim.ProgressWithin, s.Weakness)
	return voters
}

// The operator gives no override, but does all else that the commands allow or advise, through any entry.

// StatusAt has the report of each node that answers an entry.
func (s *Stage) StatusAt(entry *sim.Machine) (status schema.ClusterStatus) {
	for _, m := range sim.Ask(entry.Process, (*node.Node).Members) {
		status.Nodes = append(status.Nodes, schema.NodeStatus{Member: m})
	}
	left := len(status.Nodes)
	for i, n := range status.Nodes {
		entry.Operate(func(at *node.Node, done func(*call.Error)) {
			at.Query(n.Name, nil, func(_ []byte, err *call.Error) { done(err) })
		}, func(err *call.Error) {
			if left--; err != nil {
				status.Nodes[i].Error = err.Detail
			}
		})
	}
	if !s.Within(sim.ProgressWithin, func() bool { return left == 0 }) {
		s.Failf("status at %s never ends", entry.Name)
	}
	for i, n := range status.Nodes {
		if m := s.ByName[n.Name]; n.Error == "" && m.Process != nil {
			status.Nodes[i].Status = new(Status(m))
		}
	}
	return status
}

func (s *Stage) AnyEntry() *sim.Machine {
	return sim.Pick(s.Rand, slices.DeleteFunc(slices.Clone(s.Machines), func(m *sim.Machine) bool { return m.Process == nil || Status(m).Isolated })...)
}

func PlainStatus(status schema.ClusterStatus) operate.Health { return operate.Diagnose(status, nil) }

// PassesGate is `status --wait`.
func (s *Stage) PassesGate(limit time.Duration, diagnose func(schema.ClusterStatus) operate.Health) (last operate.Health, passed bool) {
	calm := 0
	for end := s.Now + limit; calm < 3 && s.Now < end; s.Pass(200 * ms) {
		if last, calm = diagnose(s.StatusAt(s.AnyEntry())), calm+1; !last.Healthy {
			calm = 0
		}
	}
	return last, calm == 3
}

func (s *Stage) AwaitGate(limit time.Duration, diagnose func(schema.ClusterStatus) operate.Health) {
	if last, passed := s.PassesGate(limit, diagnose); !passed {
		s.Failf("stuck: after %v, status says %v", limit, last.Problems)
	}
}

// RemoveDead gives up machines through one entry, all at once, and gives the refusals.
func (s *Stage) RemoveDead(entry *sim.Machine, dead ...*sim.Machine) (refusals []*call.Error) {
	left := len(dead)
	for _, m := range dead {
		entry.Operate(sim.Removal(m, false), func(err *call.Error) {
			if left--; err != nil {
				refusals = append(refusals, err)
			}
		})
	}
	if !s.Within(time.Minute, func() bool { return left == 0 }) {
		s.Failf("a removal never ends")
	}
	return refusals
}

// In these stories the voters are owner, a, d, c and b. A write is on the first three, and then a and d both go back to before it.

type PairOfCopies struct {
	A, D   *sim.Disk
	Memory [2]env.Watermark
}

// SetApart leaves the first three voters with no company but the given nodes.
func (s *Stage) SetApart(company ...*sim.Machine) {
	s.SettleOn(s.Owner, s.A, s.D, s.C, s.B)
	s.Pass(2 * time.Second)
	s.Isolate(append(company, s.Owner, s.A, s.D)...)
	s.Pass(time.Second)
}

func (s *Stage) CopyBoth() PairOfCopies {
	return PairOfCopies{s.A.Disk.AfterCrash(0), s.D.Disk.AfterCrash(0), [2]env.Watermark{s.A.Watermark, s.D.Watermark}}
}

// WriteAndGoBack ends with the owner out, all others in reach, and the old disks about to start.
func (s *Stage) WriteAndGoBack(entry *sim.Machine, copies PairOfCopies) {
	s.MustWriteAt(entry, sim.FailOverWithin)
	s.Pass(5 * time.Second)
	s.Blind = false
	s.A.ReplaceDisk(copies.A)
	s.D.ReplaceDisk(copies.D)
	s.LeaveOnly(s.Owner)
}

// StartAndPress keeps urging the four to go on without the write.
func (s *Stage) StartAndPress(d time.Duration) {
	s.A.Start()
	s.D.Start()
	for end := s.Now + d; s.Now < end; s.Pass(100 * ms) {
		s.C.Campaign(s.G)
		s.Begin(s.C, s.Dump())
	}
}

func CopyOfFolder(d *sim.Disk) *sim.Disk {
	copied := d.AfterCrash(0)
	copied.Birth++
	return copied
}
