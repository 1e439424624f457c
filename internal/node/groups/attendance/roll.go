package attendance

import (
	"slices"
	"time"

	"tagalong/internal/function"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

const (
	playersPerRoll = 1024
	// A roll is repeated once within this time, and then left to the next.
	rollTimeout = function.RollPeriod * 3 / 2
	// rollLasts is for how long a roll shows that its players are present.
	rollLasts = 2 * function.RollPeriod
)

// A Roll names players who are present at its entry. One that names none only asks for an owner.
type Roll struct{ Players []string }

// Code implements wire.Value.
func (r *Roll) Code(c *wire.Coder) {
	wire.Each(c, &r.Players, wire.String[string])
	c.Require(func() bool { return !slices.Contains(r.Players, "") })
}

// Report is an entry's word that these players watch a group. Nothing depends on any one report.
func (k *Keeper) Report(name state.Group, players []string) {
	for some := range slices.Chunk(players, playersPerRoll) {
		k.send(name, some, func(*route.Answer) {})
	}
}

func (k *Keeper) send(name state.Group, players []string, done func(*route.Answer)) {
	c := route.Call{Group: name, Op: route.Attend, Argument: wire.Encode(&Roll{players}), Sent: k.Time.Now().UnixMilli(), Lazy: true}
	k.calls.Send(&c, route.Options{Timeout: rollTimeout}, done)
}

// isStale is true of a roll that a cut has held back. Its players may have left since.
func (k *Keeper) isStale(c *route.Call) bool {
	return k.Time.Now().Sub(time.UnixMilli(c.Sent)) > rollLasts
}
