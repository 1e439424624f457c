package outbox

import (
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/groups/feed"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// Such groups fill a batch with nothing.
func TestATurnEndsThoughOverAThousandFedGroupsOfAShardAwaitTheirCommits(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		f := feedOf(s)
		var groups []call.Group
		for n := 0; len(groups) < 1100*s.Lanes; n++ {
			if g := stage.Named(s.G.Function, "idle"+strconv.Itoa(n)); feed.ShardOf(state.GroupOf(g)) == 0 {
				groups = append(groups, g)
			}
		}
		add := func(g call.Group) call.Request { return stage.Invoking(g, "add", `{"key":"n","n":1}`, "") }
		for _, g := range groups {
			s.MustWork(s.CallAt(s.Owner, add(g)).Err)
		}
		commit := s.Hold(s.Owner, stage.Anyone, wire.Update)
		for _, g := range groups {
			s.Send(s.Owner, add(g), func(call.Reply) {})
		}
		s.Pass(time.Second)
		commit()
		for _, g := range groups {
			awaitFed(f, g, 2, sim.FedWithin)
		}
	})
}

func TestALargeBatchIsNotRepeatedWhileItMayBeOnItsWay(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		f, r := feedOf(s), s.Put()
		noise := make([]byte, 900_000) // which doesn't compress
		for i := range noise {
			noise[i] = 'a' + byte(s.Rand.IntN(26))
		}
		r.Arg.Value = new(string(noise))
		repeats, arrive := f.Stats["fed repeats"], s.Hold(s.Owner, stage.Anyone, wire.Call)
		s.Do(s.Owner, r)
		s.Pass(1500 * ms)
		arrive()
		f.CatchUp()
		if s.Pass(5 * time.Second); f.Stats["fed repeats"] > repeats {
			s.Failf("the feed has %d repeats", f.Stats["fed repeats"]-repeats)
		}
	})
}
