package sim

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
)

var bank = named("kv", "bank")

func init() {
	functions["kv"].methods["remit"] = method{true, func(c *invocation) object {
		c.emit(function.Effect{Op: function.Send, To: bank, Method: "add", Value: encode(argument{Key: "n", N: 1})})
		return object{"count": c.add("c/n", 1)}
	}}
}

// A till is a causal group each of whose writes counts itself, and sends a coin to the bank.
type till struct {
	call.Group
	saved   int64
	deleted bool
}

// tills has players call the first till that is left, while an operator exports and deletes it.
type tills struct {
	*world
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

func (ps *tills) play(entry *machine) {
	p := ps.current()
	if ps.chance(0.1) {
		p, entry = pick(ps.rand, ps.all...), pick(ps.rand, ps.machines...)
	}
	wasDeleted := p.deleted
	ps.maybe++
	ps.send(entry, call.Request{Group: p.Group, Method: "remit", Argument: []byte("{}"), Timeout: time.Second}, func(reply call.Reply) {
		if reply.Err == nil && wasDeleted {
			ps.failf("%s takes a write after its delete", p.Group)
		}
		if reply.Saved == call.SavedYes {
			p.saved++
			ps.saved++
		}
		if ps.now < ps.nemesis.until {
			ps.after(ps.upTo(800*ms), func() { ps.play(entry) })
		}
	})
}

func (ps *tills) export(n *nemesis, _ *machine) func() {
	p := ps.current()
	saved := p.saved
	n.anywhere("export", func(at *node.Node, done func(*call.Error)) {
		at.Export(p.Group, func(data []byte, err *call.Error) {
			if archive, _ := state.ParseArchive(data); archive != nil && archive.Lack() == nil {
				ps.stats["whole exports"]++
				if keys := archive.Contents(time.Time{}).Keys; saved > 0 && (len(keys) == 0 || *keys[0].Count < saved) {
					ps.failf("an export of %s lacks some of %d saved writes: %s", p.Group, saved, encode(keys))
				}
			}
			done(err)
		})
	})
	return nil
}

func (ps *tills) delete(n *nemesis, _ *machine) func() {
	p := ps.current()
	n.anywhere("delete", func(at *node.Node, done func(*call.Error)) {
		at.Delete(p.Group, func(err *call.Error) {
			if p.deleted = p.deleted || err == nil; err == nil {
				ps.stats["deletes"]++
			}
			done(err)
		})
	})
	return nil
}

func (ps *tills) imbalance() string {
	var got struct{ Count int64 }
	reply := ps.callAt(pick(ps.rand, ps.machines...), invoking(bank, "count", `{"key":"n"}`, ""))
	if json.Unmarshal(reply.Result, &got) != nil || got.Count < ps.saved || got.Count > ps.maybe {
		return fmt.Sprintf("%d of %d writes were saved, and the bank has %s: %v", ps.saved, ps.maybe, reply.Result, reply.Err)
	}
	return ""
}

func TestExportsAndDeletesAmidFaultsLoseNoSavedCausalWrite(t *testing.T) {
	t.Parallel()
	for seed := *firstTake; seed < *firstTake+2**takes; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 5))
			w := newWorld(drawPlan(rng), rng, traceOf(seed))
			failure := w.try(func() {
				w.found()
				w.demand("deploy", deployment("kv", 3))
				w.addGroup("score", call.Bounded) // for the faults that need a group
				ps := &tills{world: w}
				for i := range 4 {
					ps.all = append(ps.all, &till{Group: named("kv", "till"+strconv.Itoa(i))})
					w.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(ps.all[i].Group, call.Causal, done) })
				}
				w.faults = append(w.faults, "export", "export", "export", "delete", "drain", "isolate")
				w.nemesis.begin(w)
				w.nemesis.kit = maps.Clone(faults)
				w.nemesis.kit["export"], w.nemesis.kit["delete"] = ps.export, ps.delete
				for range 3 {
					ps.play(pick(rng, w.machines...))
				}
				w.within(time.Hour, func() bool { return w.now >= w.nemesis.until })
				w.nemesis.heal()
				w.pass(2 * time.Second)
				w.await(repairWithin, ps.imbalance)
			})
			if t.Log(w.stats["whole exports"], "whole exports,", w.stats["deletes"], "deletes"); failure != "" {
				t.Fatal(failure)
			}
		})
	}
}
