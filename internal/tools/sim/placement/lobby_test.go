package placement

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestOnePlayersApproachDrawsAGroupOnlyIfNoOthersCallIt(t *testing.T) {
	t.Parallel()
	for _, players := range []int{1, 5} {
		l := stage.NewLoaded("far-12", 1)
		l.Must(t, func() {
			(&stage.Stage{World: l.World, B: l.Edges[0]}).DeployAs("raid", "kv", function.AnyPlayer)
			cell, lobby := l.Edges[0], &stage.Player{Group: stage.Named("raid", "lobby")}
			for i := range 60 {
				req := stage.Invoking(lobby.Group, "add", `{"key":"n","n":1}`, "")
				req.Caller = stage.PlayerNumber(i % players)
				l.Send(cell, req, func(r call.Reply) {
					if r.Err != nil {
						l.Failf("%v", r.Err)
					}
				})
				l.Pass(250 * ms)
			}
			approach(l, l.Edges[len(l.Edges)-1], lobby)
			l.Pass(2 * time.Second)
			if info, _ := l.Inspect(cell, &sim.TrackedGroup{Group: lobby.Group}); (info.Owner == cell.Name) != (players > 1) {
				l.Failf("with %d players at %s, the owner is %s", players, cell.Name, info.Owner)
			}
		})
	}
}
