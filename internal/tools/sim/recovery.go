package sim

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/placement"
	"tagalong/internal/service"
	"tagalong/internal/tools/city"
)

// RecoveriesFrom is the first of the seeds in which groups lose their majority, are recovered amid faults, and then meet their old voters.
// In a tenth of them, all folders but one are put back instead.
const RecoveriesFrom = 9 * TwoDisksFrom

func (p Plan) withRecoveries(rng *rand.Rand) Plan {
	p.City, p.Policy, p.WrongClocks = SmallCity(Pick(rng, city.Near, city.Far), 1, Pick(rng, 3, 4), 4+rng.IntN(3), 1), placement.Static, false
	p.recovers = true
	p.Faults = []string{Pick(rng, "restart", "crash"), Pick(rng, "pause", "isolate", "stall, then crash"), "hold messages"}
	return p
}

// Counted is a group whose every write adds one, so that its count says which writes it has. The history leaves it out, since it may lose some.
type Counted struct {
	*TrackedGroup
	Count          uint64
	epoch, Version uint64 // the highest that any answer has had
	Session        string
}

func (w *World) AddCounted(level call.Level) *Counted {
	g := &Counted{TrackedGroup: &TrackedGroup{Group: call.Group{Function: "kv", Name: "counted" + strconv.Itoa(w.Unique())}, Level: level}}
	if level == call.Strict && w.recovers && w.Chance(0.4) {
		g.Name = w.Mint(Pick(w.Rand, w.Machines...), "kv")
		return g
	}
	w.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g.Group, level, done) })
	return g
}

func (w *World) AddRequest(g *Counted) call.Request {
	return call.Request{Group: g.Group, Method: "add", Argument: []byte(`{"key":"n","n":1}`), ID: strconv.Itoa(w.Unique())}
}

// AddOne demands that a write is the group's next, at an epoch that hasn't fallen and a version that has risen.
func (w *World) AddOne(g *Counted, entries ...*Machine) {
	request := w.AddRequest(g)
	w.Await(ProgressWithin, func() string {
		reply := w.CallAt(Pick(w.Rand, entries...), request)
		if reply.Err != nil {
			return fmt.Sprintf("a write to %s gets %v", g.Group, reply.Err)
		}
		w.MustFollow(g, reply)
		return ""
	})
}

func (w *World) MustFollow(g *Counted, reply call.Reply) {
	var result struct{ Count uint64 }
	if _ = json.Unmarshal(reply.Result, &result); result.Count != g.Count+1 {
		w.Failf("%s counts %d at %s, after %d", g.Group, result.Count, reply.Node, g.Count)
	}
	if g.Level == call.Strict && (reply.Epoch < g.epoch || reply.Version <= g.Version) {
		w.Failf("%s has fallen from epoch %d and version %d to %d and %d", g.Group, g.epoch, g.Version, reply.Epoch, reply.Version)
	}
	g.Count, g.epoch, g.Version, g.Session = result.Count, reply.Epoch, reply.Version, reply.Session
}

// readEverywhere demands the group's count at every entry, some of which then keep a copy. No write may be under way.
func (w *World) readEverywhere(g *Counted, entries []*Machine) {
	for _, entry := range entries {
		w.Await(ProgressWithin, func() string {
			var result struct{ Count uint64 }
			reply := w.CallAt(entry, call.Request{Group: g.Group, Method: "count", Argument: []byte(`{"key":"n"}`)})
			if _ = json.Unmarshal(reply.Result, &result); reply.Err != nil || result.Count != g.Count {
				return fmt.Sprintf("%s counts %s at %s, not %d: %v", g.Group, reply.Result, entry.Name, g.Count, reply.Err)
			}
			return ""
		})
	}
}

// RecoverAt waits if it is told to, as the operator's command does.
func (w *World) RecoverAt(entry *Machine, wanted service.Recovery) ([]service.Recovered, *call.Error) {
	all, err := w.askToRecover(entry, wanted)
	if i := slices.IndexFunc(all, func(r service.Recovered) bool { return r.WaitMillis > 0 }); i >= 0 {
		w.Sleep(time.Duration(all[i].WaitMillis) * time.Millisecond)
		return w.RecoverAt(entry, wanted)
	}
	return all, err
}

func (w *World) askToRecover(entry *Machine, wanted service.Recovery) (all []service.Recovered, err *call.Error) {
	err = w.Command(entry, func(at *node.Node, done func(*call.Error)) {
		at.Recover(wanted, func(page service.Recoveries, err *call.Error) {
			all = page.Groups
			done(err)
		})
	})
	return all, err
}

// WriteOff removes machines that are out, whatever groups need them.
func (w *World) WriteOff(dead ...*Machine) {
	for _, m := range dead {
		m.OldDisk = true
		w.Await(ProgressWithin, func() string {
			if err := w.Command(w.ByName["r1"], Removal(m, true)); err != nil {
				return err.Error()
			}
			return ""
		})
	}
}

// mostKept is the highest count that some machines' replicas hold of a group that has never been recovered.
func mostKept(g *Counted, machines []*Machine) (count uint64) {
	for _, m := range machines {
		if voter := m.Disk.AfterCrash(0).VoterOf(g.Group); voter != nil {
			count = max(count, voter.Header.Version)
		}
	}
	return count
}

func (w *World) playRecoveries() {
	w.Demand("deploy", w.Deployment("kv", 0))
	edges := slices.DeleteFunc(w.drawVoters(), func(m *Machine) bool { return m.Kind != member.Edge })
	if w.Chance(0.1) {
		w.AcceptLossWithout(edges[0])
		return
	}
	dead := edges[:Pick(w.Rand, 2, 2, 3)]
	if w.backstops {
		dead = edges[:Pick(w.Rand, 3, 5)]
	}
	living := slices.DeleteFunc(slices.Clone(w.Machines), func(m *Machine) bool { return slices.Contains(dead, m) })
	groups := w.writeAndMove(dead, living)
	comeBack := w.takeOut(dead)
	w.WriteOff(dead...)

	kept := map[*Counted]uint64{}
	for _, g := range groups {
		kept[g] = mostKept(g, living)
	}
	w.OutwaitTenures(living)
	w.Nemesis.Begin(w)
	for w.Now < w.Nemesis.Until {
		entry := Pick(w.Rand, living...)
		entry.Operate(func(at *node.Node, done func(*call.Error)) {
			at.Recover(service.Recovery{All: true}, func(_ service.Recoveries, err *call.Error) { done(err) })
		}, func(*call.Error) {})
		w.Pass(w.UpTo(2 * time.Second))
	}
	w.Nemesis.Heal()
	w.OutwaitTenures(living)
	for _, g := range groups {
		w.finishRecovery(g, kept[g], living)
		w.MustNotServe(g, dead...)
	}

	// The old voters have calls waiting as they come back.
	for _, g := range groups {
		w.Send(Pick(w.Rand, dead...), w.AddRequest(g), func(reply call.Reply) {
			if reply.Err == nil {
				w.MustFollow(g, reply)
			} else if reply.Err.MaybeApplied {
				g.Count = 0
			}
		})
	}
	comeBack()
	w.Pass(call.DefaultTimeout + time.Second)
	for _, m := range dead {
		w.Demand("reinstating "+m.Name, func(at *node.Node, done func(*call.Error)) { at.SetStanding(m.Name, member.Active, done) })
	}
	w.Await(RepairWithin, w.Weakness)
	for _, g := range groups {
		if g.Count > 0 {
			w.AddOne(g, w.Machines...)
		}
		w.Await(RepairWithin, func() string { return w.Misplacement(g.TrackedGroup) })
	}
}

// writeAndMove leaves groups on the doomed machines, some with voters that lag, and some amid a move.
func (w *World) writeAndMove(doomed, living []*Machine) (groups []*Counted) {
	for range 2 + w.Rand.IntN(4) {
		g := w.AddCounted(Pick(w.Rand, call.Strict, call.Strict, call.Bounded, call.Causal))
		w.AddOne(g, living...)
		voters := append(slices.Clone(doomed), Pick(w.Rand, living[:3]...))
		if len(doomed) > 2 {
			voters = append(voters, living[len(living)-1])
		}
		w.Rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
		if w.backstops {
			voters = w.drawBackstopped()
			spared := slices.DeleteFunc(voters, func(m *Machine) bool { return slices.Contains(doomed, m) })
			voters = slices.Concat(doomed, spared[len(spared)+len(doomed)-6:])
		}
		w.Voter(g.TrackedGroup, voters...)
		w.Pass(time.Second)
		w.readEverywhere(g, slices.Concat(living, living))
		groups = append(groups, g)
	}
	for range w.Rand.IntN(12) {
		w.AddOne(Pick(w.Rand, groups...), w.Machines...)
	}
	for _, g := range groups {
		if w.Chance(0.3) {
			w.Voter(g.TrackedGroup, w.drawVoters()[:3]...)
		}
	}
	w.Pass(w.UpTo(100 * time.Millisecond))
	return groups
}

// OutwaitTenures lets each regional's wait for the retired disks pass, with nothing recovered.
func (w *World) OutwaitTenures(living []*Machine) {
	for _, m := range living {
		if m.Kind == member.Regional {
			_, _ = w.askToRecover(m, service.Recovery{All: true, DryRun: true}) // one that fails waits later
		}
	}
	w.Sleep(catalog.TenureOver)
}

// MustNotServe demands that machines which were given up save no write of a group, and confirm no strict read.
func (w *World) MustNotServe(g *Counted, dead ...*Machine) {
	for _, m := range dead {
		if m.Process == nil || m.Process.pauses > 0 {
			continue
		}
		read := call.Request{Group: g.Group, Method: "count", Argument: []byte(`{"key":"n"}`), Timeout: time.Second}
		write := w.AddRequest(g)
		if write.Timeout = time.Second; w.CallAt(m, write).Err == nil || g.Level == call.Strict && w.CallAt(m, read).Err == nil {
			w.Failf("%s was given up, and serves %s beside its next generation", m.Name, g.Group)
		}
	}
}

// takeOut cuts machines off together, or else each by itself, and then it may also pause, crash or wipe it.
func (w *World) takeOut(machines []*Machine) (comeBack func()) {
	if w.Chance(0.3) {
		return w.Sever(&Cut{Blocks: func(from, to *Machine) bool { return slices.Contains(machines, from) != slices.Contains(machines, to) }})
	}
	undo := []func(){w.Sever(&Cut{Blocks: func(from, to *Machine) bool { return slices.Contains(machines, from) || slices.Contains(machines, to) }})}
	for _, m := range machines {
		switch w.Rand.IntN(4) {
		case 0:
			undo = append(undo, m.Pause())
		case 1:
			m.Crash()
		case 2:
			m.ReplaceDisk(NewDisk())
		}
	}
	return func() {
		for _, undo := range undo {
			undo()
		}
	}
}

// finishRecovery demands that a group has all its writes if it was never lost, and otherwise all that survived.
func (w *World) finishRecovery(g *Counted, kept uint64, living []*Machine) {
	w.Await(RepairWithin, func() string {
		all, err := w.RecoverAt(Pick(w.Rand, living...), service.Recovery{Groups: []call.Group{g.Group}, Force: kept == 0})
		if err != nil || all[0].Outcome != service.WasRecovered && all[0].Outcome != service.NotLost {
			return fmt.Sprintf("%s isn't recovered: %#v, %v", g.Group, all, err)
		}
		return ""
	})
	var info service.GroupInfo
	w.Await(ProgressWithin, func() string {
		var err *call.Error
		if info, err = w.Inspect(Pick(w.Rand, living...), g.TrackedGroup); err != nil {
			return fmt.Sprintf("%s doesn't answer: %v", g.Group, err)
		}
		return ""
	})
	if info.Version > g.Count {
		w.Stats["groups recovered"]++
		g.Count = kept
	}
	w.AddOne(g, living...)
	w.readEverywhere(g, living)
}
