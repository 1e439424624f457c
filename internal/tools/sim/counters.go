package sim

import "tagalong/internal/function"

// PotKey is the one counter that clients take from, since the checker holds the others to their exact sums.
const PotKey = "pot"

func Take(c *Invocation) Object {
	c.Emit(function.Effect{Op: function.Delete, Key: "c/" + c.Arg.Key})
	return Object{"count": c.Count("c/" + c.Arg.Key)}
}

// aimAtPot makes some of a causal group's calls on counters into calls on the pot.
func (c *Client) aimAtPot(r *Request) {
	if r.Method != "add" && r.Method != "count" || !c.Chance(0.4) {
		return
	}
	if r.Arg.Key = PotKey; r.Method == "add" && c.Chance(0.3) {
		r.Method, r.Arg.N = "take", 0
	}
}
