package sandbox

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/function"
	"tagalong/internal/sandbox/wasm"
)

// looper's method goes round a loop as often as its argument says, at about 30 fuel a time.
func looper() []byte {
	const argument = 100
	return handmade(wasm.Code{}.I32(2).Op(wasm.Call, inputImport).Op(wasm.Drop).I32(argument).Op(wasm.Call, takeImport).
		I32(argument).Op(wasm.I32Load, 0, 0).Op(wasm.GlobalSet, 0).Begin(wasm.Loop, wasm.Void).
		Op(wasm.GlobalGet, 0).I32(-1).Op(wasm.I32Add).Op(wasm.GlobalSet, 0).
		Op(wasm.GlobalGet, 0).Begin(wasm.If, wasm.Void).Op(wasm.Br, 1).Op(wasm.End).Op(wasm.End), nil)
}

func (r *rig) loop(hash, group string, fuel int) *function.Invocation {
	n := 1 + fuel/30
	inv := r.invocation(hash, "f.m", string([]byte{byte(n), byte(n >> 8), byte(n >> 16), byte(n >> 24)}))
	inv.Group.Name = group
	return inv
}

// calmly makes a call on a node whose turns have time to spare, and gives what it cost.
func (r *rig) calmly(inv *function.Invocation) function.Cost {
	m := r.method(inv)
	before := m.Cost
	r.medium, m.overruns = 0, 0
	r.want(inv, "")
	return m.Minus(before)
}

func TestALargeGroupGoesToWorkersAndTheOthersDoNot(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.load(looper())
	for round := range 20 {
		wasted := uint64(max(0, 1-round))
		if cost := r.calmly(r.loop(hash, "large", 3*tryFuel)); cost.Queued != 1 || cost.Restarts != wasted || cost.Fuel < 2*tryFuel {
			t.Fatalf("round %d: the large group cost %+v", round, cost)
		}
		if cost := r.calmly(r.loop(hash, fmt.Sprint(round), 100)); cost.Queued+cost.Restarts != 0 || cost.Runs != 1 {
			t.Fatalf("round %d: a small group cost %+v", round, cost)
		}
	}
	if first, next := r.calmly(r.loop(hash, "large", 100)), r.calmly(r.loop(hash, "large", 100)); first.Queued != 1 || next.Queued != 0 {
		t.Fatalf("once it was small, the group cost %+v and then %+v", first, next)
	}
}

func TestAMethodThatIsUsuallyLargeIsNotTriedOnNewGroups(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.load(looper())
	var total function.Cost
	for group := range 40 {
		total = total.Plus(r.calmly(r.loop(hash, fmt.Sprint(group), 2*tryFuel)))
	}
	if total.Restarts > maxVotes {
		t.Fatalf("%d attempts of 40 were given up", total.Restarts)
	}
}

func TestMediumCallsLeaveTheTurnsToOthersOnceTheirShareIsSpent(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.load(looper())
	busy := r.loop(hash, "busy", 2*lightFuel)
	for i := range 3 {
		// On a busy machine one may take so long that it starts again on a worker, or that the next goes there.
		switch cost := r.calmly(busy); {
		case cost.Queued == 0 && r.medium == 0:
			t.Fatal("a medium call within a turn was not charged")
		case cost.Queued != 0 && i == 0 && (cost.Restarts == 0 || cost.CPU < tryTime):
			t.Fatalf("the first medium call was kept out of the turn: %+v", cost)
		}
	}
	r.medium.spend(monotonic(), time.Hour)
	r.method(busy).overruns = 0
	for _, inv := range []*function.Invocation{busy, r.loop(hash, "new", 2*lightFuel)} {
		if _, finished := r.Try(inv); finished {
			t.Errorf("the medium call of %q ran within the turn", inv.Group.Name)
		}
	}
	r.method(busy).overruns = 0
	if _, finished := r.Try(r.loop(hash, "quiet", 100)); !finished {
		t.Error("a light call was kept out of the turn")
	}
}

func TestACallThatIsSlowForItsFuelIsHeavy(t *testing.T) {
	list := report{fuel: tryFuel / 2} // most of a list's time is the host's, and its caches'
	if weigh(list, time.Millisecond) != heavy || weigh(list, lightTime) != medium || weigh(report{fuel: 100}, time.Second) != light {
		t.Error("only a call that is more than light, and also long, should go to a worker")
	}
}

func TestOverrunsGetATwentiethOfTheTime(t *testing.T) {
	var paused, slow method
	if paused.overran(0, time.Hour); paused.barred(0) {
		t.Error("one pause barred a method")
	}
	var held time.Duration
	for now := time.Duration(0); now < time.Minute; now += 5 * time.Millisecond {
		if !slow.barred(now) {
			slow.overran(now, 5*time.Millisecond)
			held += 5 * time.Millisecond
		}
	}
	if held < 3*time.Second || held > 3100*time.Millisecond {
		t.Errorf("overruns held the node for %v of a minute", held)
	}
}
