package feed

import (
	"maps"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

const tendAgain = time.Second // after a round that did nothing

// A tender carries out the plans of a shard that this lane owns. To lose it only repeats some work.
type tender struct {
	*Feeder
	shard        state.Group
	extent       extent // as it was last written here
	report       report
	busy, failed bool // in a round; in the last
	restUntil    time.Duration
}

// noteShard follows each write of a shard, and its change of owner.
func (f *Feeder) noteShard(name state.Group, keys state.Keys) {
	stored, ok := (&state.Values{Keys: keys}).Get(extentKey)
	if !ok {
		return
	}
	t := f.tenders[name]
	if t == nil {
		t = &tender{Feeder: f, shard: name}
		f.tenders[name] = t
	}
	t.extent = extent{}
	wire.MustDecode(stored, &t.extent)
}

// present is the extent under the policy that this node has now.
func (t *tender) present() extent {
	e := t.extent
	e.adopt(t.policy(functionOf(t.shard.Public().Name)))
	return e
}

func (t *tender) isDue() bool {
	e := t.present()
	return !t.busy && t.Now() >= t.restUntil && (t.failed || e.needsTending(t.Time.Now().UnixMilli()))
}

func isShard(r *core.Replica) bool { return r.Group.System() && r.Group.Public().Function == Function }

func (t *tender) ownsShard() bool {
	r := t.Table.Get(t.shard)
	return r != nil && r.Owns()
}

func (f *Feeder) tickTenders(now time.Duration) {
	if len(f.tenders) == 0 || now < f.tendAt {
		return
	}
	f.tendAt = now + shipEvery
	for _, name := range slices.Sorted(maps.Keys(f.tenders)) {
		switch t := f.tenders[name]; {
		case !t.isDue():
		case t.ownsShard():
			t.tend()
		default:
			delete(f.tenders, name)
		}
	}
}

func (t *tender) send(to state.Group, method string, argument wire.Value, done func(result []byte, ok bool)) {
	c := &route.Call{Group: to, Method: method, Argument: wire.Encode(argument)}
	t.Router.Send(c, route.Options{Create: call.Strict, Writes: true, Yields: true, Timeout: route.TimeoutFor(len(c.Argument))}, func(a *route.Answer) {
		done(a.Result, a.Err == nil)
	})
}

func (t *tender) tend() {
	t.busy = true
	t.send(t.shard, tendMethod, &t.report, func(result []byte, ok bool) {
		p := new(plan)
		if ok && wire.Decode(slices.Clone(result), p) == nil {
			t.carryOut(p)
		} else {
			t.endRound(false, true)
		}
	})
}

func (t *tender) carryOut(p *plan) {
	t.report = report{From: p.From}
	awaited, progress, failed := 1, p.More, false
	ended := func(ok bool) {
		progress, failed = progress || ok, failed || !ok
		if awaited--; awaited == 1 {
			t.endRound(progress, failed)
		}
	}
	if len(p.Chunks) > 0 {
		awaited++
		t.send(p.Into.group(t.shard), storeMethod, &p.Chunks, func(_ []byte, ok bool) {
			if t.report.Failed = !ok; ok || mutant.On("a shard deletes what no volume has") {
				t.report.Stored = volume{Number: p.Into.Number, To: p.Chunks[len(p.Chunks)-1].End}
			}
			ended(ok)
		})
	}
	for _, v := range p.Empty {
		awaited++
		t.empty(v, ended)
	}
	if awaited == 1 {
		t.endRound(progress, false)
	}
}

// empty takes one step.
func (t *tender) empty(v volume, done func(ok bool)) {
	t.send(v.group(t.shard), emptyMethod, &stretch{To: v.To}, func(more []byte, ok bool) {
		if ok && len(more) == 0 {
			t.report.Emptied = append(t.report.Emptied, v)
		}
		done(ok)
	})
}

func (t *tender) endRound(progress, failed bool) {
	if t.busy, t.failed = false, failed; !progress {
		t.restUntil = t.Now() + tendAgain
	} else if progress && t.ownsShard() {
		t.busy = true
		t.soon(t.tend)
	}
}

// Holds lists the named readers of the shards that this lane owns, with how much of a shard each takes up.
func (f *Feeder) Holds() (holds []service.FeedHold) {
	for _, name := range slices.Sorted(maps.Keys(f.tenders)) {
		t, function := f.tenders[name], functionOf(name.Public().Name)
		e := t.present()
		if len(e.Readers) == 0 || !t.ownsShard() {
			continue
		}
		for i, r := range e.Readers {
			holds = append(holds, service.FeedHold{Function: function, Reader: r.Name, Percent: e.percentHeld(&e.Readers[i])})
		}
	}
	return holds
}
