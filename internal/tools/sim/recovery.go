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
	"tagalong/internal/node/placement"
	"tagalong/internal/service"
	"tagalong/internal/tools/city"
)

// RecoveriesFrom is the first of the seeds in which groups lose their majority, are recovered amid faults, and then meet their old voters.
// In a tenth of them, all folders but one are put back instead.
const RecoveriesFrom = 9 * TwoDisksFrom

func (p plan) withRecoveries(rng *rand.Rand) plan {
	p.city, p.policy, p.wrongClocks = smallCity(pick(rng, city.Near, city.Far), 1, pick(rng, 3, 4), 4+rng.IntN(3), 1), placement.Static, false
	p.recovers = true
	p.faults = []string{pick(rng, "restart", "crash"), pick(rng, "pause", "isolate", "stall, then crash"), "hold messages"}
	return p
}

// counted is a group whose every write adds one, so that its count says which writes it has. The history leaves it out, since it may lose some.
type counted struct {
	*group
	count          uint64
	epoch, version uint64 // the highest that any answer has had
	session        string
}

func (w *world) addCounted(level call.Level) *counted {
	g := &counted{group: &group{Group: call.Group{Function: "kv", Name: "counted" + strconv.Itoa(w.unique())}, level: level}}
	if level == call.Strict && w.recovers && w.chance(0.4) {
		g.Name = w.mint(pick(w.rand, w.machines...), "kv")
		return g
	}
	w.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g.Group, level, done) })
	return g
}

func (w *world) addRequest(g *counted) call.Request {
	return call.Request{Group: g.Group, Method: "add", Argument: []byte(`{"key":"n","n":1}`), ID: strconv.Itoa(w.unique())}
}

// addOne demands that a write is the group's next, at an epoch that hasn't fallen and a version that has risen.
func (w *world) addOne(g *counted, entries ...*machine) {
	request := w.addRequest(g)
	w.await(progressWithin, func() string {
		reply := w.callAt(pick(w.rand, entries...), request)
		if reply.Err != nil {
			return fmt.Sprintf("a write to %s gets %v", g.Group, reply.Err)
		}
		w.mustFollow(g, reply)
		return ""
	})
}

func (w *world) mustFollow(g *counted, reply call.Reply) {
	var result struct{ Count uint64 }
	if _ = json.Unmarshal(reply.Result, &result); result.Count != g.count+1 {
		w.failf("%s counts %d at %s, after %d", g.Group, result.Count, reply.Node, g.count)
	}
	if g.level == call.Strict && (reply.Epoch < g.epoch || reply.Version <= g.version) {
		w.failf("%s has fallen from epoch %d and version %d to %d and %d", g.Group, g.epoch, g.version, reply.Epoch, reply.Version)
	}
	g.count, g.epoch, g.version, g.session = result.Count, reply.Epoch, reply.Version, reply.Session
}

// readEverywhere demands the group's count at every entry, some of which then keep a copy. No write may be under way.
func (w *world) readEverywhere(g *counted, entries []*machine) {
	for _, entry := range entries {
		w.await(progressWithin, func() string {
			var result struct{ Count uint64 }
			reply := w.callAt(entry, call.Request{Group: g.Group, Method: "count", Argument: []byte(`{"key":"n"}`)})
			if _ = json.Unmarshal(reply.Result, &result); reply.Err != nil || result.Count != g.count {
				return fmt.Sprintf("%s counts %s at %s, not %d: %v", g.Group, reply.Result, entry.Name, g.count, reply.Err)
			}
			return ""
		})
	}
}

func (w *world) recoverAt(entry *machine, wanted service.Recovery) (all []service.Recovered, err *call.Error) {
	err = w.command(entry, func(at *node.Node, done func(*call.Error)) {
		at.Recover(wanted, func(page service.Recoveries, err *call.Error) {
			all = page.Groups
			done(err)
		})
	})
	return all, err
}

// writeOff removes machines that are out, whatever groups need them.
func (w *world) writeOff(dead ...*machine) {
	for _, m := range dead {
		m.oldDisk = true
		w.await(progressWithin, func() string {
			if err := w.command(w.byName["r1"], removal(m, true)); err != nil {
				return err.Error()
			}
			return ""
		})
	}
}

// mostKept is the highest count that some machines' replicas hold of a group that has never been recovered.
func mostKept(g *counted, machines []*machine) (count uint64) {
	for _, m := range machines {
		if voter := m.disk.afterCrash(0).voterOf(g.Group); voter != nil {
			count = max(count, voter.Header.Version)
		}
	}
	return count
}

func (w *world) playRecoveries() {
	w.demand("deploy", w.deployment("kv", 0))
	edges := slices.DeleteFunc(w.drawVoters(), func(m *machine) bool { return m.Kind != member.Edge })
	if w.chance(0.1) {
		w.acceptLossWithout(edges[0])
		return
	}
	dead := edges[:pick(w.rand, 2, 2, 3)]
	living := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return slices.Contains(dead, m) })
	groups := w.writeAndMove(dead, living)
	comeBack := w.takeOut(dead)
	w.writeOff(dead...)

	kept := map[*counted]uint64{}
	for _, g := range groups {
		kept[g] = mostKept(g, living)
	}
	w.nemesis.begin(w)
	for w.now < w.nemesis.until {
		entry := pick(w.rand, living...)
		entry.operate(func(at *node.Node, done func(*call.Error)) {
			at.Recover(service.Recovery{All: true}, func(_ service.Recoveries, err *call.Error) { done(err) })
		}, func(*call.Error) {})
		w.pass(w.upTo(2 * time.Second))
	}
	w.nemesis.heal()
	for _, g := range groups {
		w.finishRecovery(g, kept[g], living)
	}

	// The old voters have calls waiting as they come back.
	for _, g := range groups {
		w.send(pick(w.rand, dead...), w.addRequest(g), func(reply call.Reply) {
			if reply.Err == nil {
				w.mustFollow(g, reply)
			} else if reply.Err.MaybeApplied {
				g.count = 0
			}
		})
	}
	comeBack()
	w.pass(call.DefaultTimeout + time.Second)
	for _, m := range dead {
		w.demand("reinstating "+m.Name, func(at *node.Node, done func(*call.Error)) { at.SetStanding(m.Name, member.Active, done) })
	}
	w.await(repairWithin, w.weakness)
	for _, g := range groups {
		if g.count > 0 {
			w.addOne(g, w.machines...)
		}
		w.await(repairWithin, func() string { return w.misplacement(g.group) })
	}
}

// writeAndMove leaves groups on the doomed machines, some with voters that lag, and some amid a move.
func (w *world) writeAndMove(doomed, living []*machine) (groups []*counted) {
	for range 2 + w.rand.IntN(4) {
		g := w.addCounted(pick(w.rand, call.Strict, call.Strict, call.Bounded, call.Causal))
		w.addOne(g, living...)
		voters := append(slices.Clone(doomed), pick(w.rand, living[:3]...))
		if len(doomed) > 2 {
			voters = append(voters, living[len(living)-1])
		}
		w.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
		w.voter(g.group, voters...)
		w.pass(time.Second)
		w.readEverywhere(g, slices.Concat(living, living))
		groups = append(groups, g)
	}
	for range w.rand.IntN(12) {
		w.addOne(pick(w.rand, groups...), w.machines...)
	}
	for _, g := range groups {
		if w.chance(0.3) {
			w.voter(g.group, w.drawVoters()[:3]...)
		}
	}
	w.pass(w.upTo(100 * time.Millisecond))
	return groups
}

// takeOut cuts each machine off by itself, and may also pause, crash or wipe it.
func (w *world) takeOut(machines []*machine) (comeBack func()) {
	undo := []func(){w.sever(&cut{blocks: func(from, to *machine) bool { return slices.Contains(machines, from) || slices.Contains(machines, to) }})}
	for _, m := range machines {
		switch w.rand.IntN(4) {
		case 0:
			undo = append(undo, m.pause())
		case 1:
			m.crash()
		case 2:
			m.replaceDisk(newDisk())
		}
	}
	return func() {
		for _, undo := range undo {
			undo()
		}
	}
}

// finishRecovery demands that a group has all its writes if it was never lost, and otherwise all that survived.
func (w *world) finishRecovery(g *counted, kept uint64, living []*machine) {
	w.await(repairWithin, func() string {
		all, err := w.recoverAt(pick(w.rand, living...), service.Recovery{Groups: []call.Group{g.Group}, Force: kept == 0})
		if err != nil || all[0].Outcome != service.WasRecovered && all[0].Outcome != service.NotLost {
			return fmt.Sprintf("%s isn't recovered: %#v, %v", g.Group, all, err)
		}
		return ""
	})
	var info service.GroupInfo
	w.await(progressWithin, func() string {
		var err *call.Error
		if info, err = w.inspect(pick(w.rand, living...), g.group); err != nil {
			return fmt.Sprintf("%s doesn't answer: %v", g.Group, err)
		}
		return ""
	})
	if info.Version > g.count {
		w.stats["groups recovered"]++
		g.count = kept
	}
	w.addOne(g, living...)
	w.readEverywhere(g, living)
}
