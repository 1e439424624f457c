package copies

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// A till is a causal group each of whose writes counts itself, and sends a coin to the bank.
type till struct {
	call.Group
	saved   int64
	deleted bool
}

// tills has players call the first till that is left, while an operator exports and deletes it.
type tills struct {
	*sim.World
	all          []*till
	saved, maybe int64
}

func (ps *tills) current() *till {
	for _, p := range ps.all {
		if !p.deleted {
			return p
		}
	}
	return ps.all[0]
}

func (ps *tills) play(entry *sim.Machine) {
	p := ps.current()
	if ps.Chance(0.1) {
		p, entry = sim.Pick(ps.Rand, ps.all...), sim.Pick(ps.Rand, ps.Machines...)
	}
	wasDeleted := p.deleted
	ps.maybe++
	ps.Send(entry, call.Request{Group: p.Group, Method: "remit", Argument: []byte("{}"), Timeout: time.Second}, func(reply call.Reply) {
		if reply.Err == nil && wasDeleted {
			ps.Failf("%s takes a write after its delete", p.Group)
		}
		if reply.Saved == call.SavedYes {
			p.saved++
			ps.saved++
		}
		if ps.Now < ps.Nemesis.Until {
			ps.After(ps.UpTo(800*ms), func() { ps.play(entry) })
		}
	})
}

func (ps *tills) export(n *sim.Nemesis, _ *sim.Machine) func() {
	p := ps.current()
	saved := p.saved
	n.Anywhere("export", func(at *node.Node, done func(*call.Error)) {
		at.Export(p.Group, func(data []byte, err *call.Error) {
			if archive, _ := state.ParseArchive(data); archive != nil && archive.Lack() == nil {
				ps.Stats["whole exports"]++
				if keys := archive.Contents(time.Time{}).Keys; saved > 0 && (len(keys) == 0 || *keys[0].Count < saved) {
					ps.Failf("an export of %s lacks some of %d saved writes: %s", p.Group, saved, sim.Encode(keys))
				}
			}
			done(err)
		})
	})
	return nil
}

func (ps *tills) delete(n *sim.Nemesis, _ *sim.Machine) func() {
	p := ps.current()
	n.Anywhere("delete", func(at *node.Node, done func(*call.Error)) {
		at.Delete(p.Group, func(err *call.Error) {
			if p.deleted = p.deleted || err == nil; err == nil {
				ps.Stats["deletes"]++
			}
			done(err)
		})
	})
	return nil
}

func (ps *tills) imbalance() string {
	var got struct{ Count int64 }
	reply := ps.CallAt(sim.Pick(ps.Rand, ps.Machines...), stage.Invoking(stage.Bank, "count", `{"key":"n"}`, ""))
	if json.Unmarshal(reply.Result, &got) != nil || got.Count < ps.saved || got.Count > ps.maybe {
		return fmt.Sprintf("%d of %d writes were saved, and the bank has %s: %v", ps.saved, ps.maybe, reply.Result, reply.Err)
	}
	return ""
}

func TestExportsAndDeletesAmidFaultsLoseNoSavedCausalWrite(t *testing.T) {
	t.Parallel()
	for seed := *stage.FirstTake; seed < *stage.FirstTake+2**stage.Takes; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 5))
			w := sim.NewWorld(sim.DrawPlan(rng), rng, stage.TraceOf(seed))
			failure := w.Try(func() {
				w.Found()
				w.Demand("deploy", sim.Deployment("kv", 3))
				w.AddGroup("score", call.Bounded) // for the faults that need a group
				ps := &tills{World: w}
				for i := range 4 {
					ps.all = append(ps.all, &till{Group: stage.Named("kv", "till"+strconv.Itoa(i))})
					w.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(ps.all[i].Group, call.Causal, done) })
				}
				w.Faults = append(w.Faults, "export", "export", "export", "delete", "drain", "isolate")
				w.Nemesis.Begin(w)
				w.Nemesis.Kit = maps.Clone(sim.Faults)
				w.Nemesis.Kit["export"], w.Nemesis.Kit["delete"] = ps.export, ps.delete
				for range 3 {
					ps.play(sim.Pick(rng, w.Machines...))
				}
				w.Within(time.Hour, func() bool { return w.Now >= w.Nemesis.Until })
				w.Nemesis.Heal()
				w.Pass(2 * time.Second)
				w.Await(sim.RepairWithin, ps.imbalance)
			})
			if t.Log(w.Stats["whole exports"], "whole exports,", w.Stats["deletes"], "deletes"); failure != "" {
				t.Fatal(failure)
			}
		})
	}
}
