package invoke

import (
	"slices"

	"tagalong/internal/function"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// NewReceivers gives, in order, the groups that the messages of a player's call might create. A minted name has been paid for already.
func (iv *Invoker) NewReceivers(c *route.Call, keys state.Keys, effects []function.Effect) (found []state.Group) {
	if c.Player() == "" || c.Method == function.LeftMethod { // which a player could put off by spending its allowance
		return nil
	}
	for i := range effects {
		if effects[i].Op != function.Send {
			continue
		}
		to := state.GroupOf(effects[i].To)
		if to == c.Group || to.System() || state.HasSentTo(keys, to) {
			continue
		}
		if minted, _ := iv.Catalog.MintedHere(to); !minted {
			found = append(found, to)
		}
	}
	slices.Sort(found)
	return slices.Compact(found)
}
