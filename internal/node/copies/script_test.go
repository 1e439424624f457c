package copies

import (
	"testing"

	"tagalong/internal/node/catalog"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/lanetest"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// asBuddy has "a" hold the writes of a site at "b".
func asBuddy(t *testing.T, pendingLogBytes int) *lanetest.Node {
	n := lanetest.New(t)
	invoker := &invoke.Invoker{View: n.View, Catalog: new(catalog.Catalog).NewView(n.View.Agenda)}
	New(route.New(n.View, 16), state.OpenStore(n.View.Disk), invoker, nil, Limits{PendingLogBytes: pendingLogBytes})
	return n
}

func holdOf(positions ...uint64) *hold {
	h := &hold{streamID: streamID{"f/g", 1, 1}, Site: lanetest.Voter("b"), Buddy: lanetest.Voter("a")}
	for _, position := range positions {
		h.Writes = append(h.Writes, state.Write{Position: position})
	}
	return h
}

func TestABuddyAnswersForWhatItsDiskHolds(t *testing.T) {
	for name, c := range map[string]struct {
		pendingLogBytes int
		sent            *hold
		through         uint64
	}{
		"all":            {1 << 20, holdOf(1, 2, 3), 3},
		"up to a gap":    {1 << 20, holdOf(1, 2, 4), 2},
		"until it fills": {1, holdOf(1, 2, 3), 1},
	} {
		t.Run(name, func(t *testing.T) {
			n := asBuddy(t, c.pendingLogBytes)
			n.Feed("b", c.sent)
			n.ExpectNo("b", wire.Held)
			n.EndSync()
			if h := lanetest.Expect[held](n, "b"); h.Through != c.through {
				t.Errorf("it answers for %d writes", h.Through)
			}
		})
	}
}

func TestABuddyHoldsNothingForARetiredSite(t *testing.T) {
	n := asBuddy(t, 1<<20)
	n.Mesh.Guard.Retire(lanetest.Voter("b").Node, 2)
	if n.Feed("b", holdOf(1)); n.Mesh.Syncing() {
		t.Error("it stores the write")
	}
	n.ExpectNo("b", wire.Held)
}
