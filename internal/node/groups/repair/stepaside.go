package repair

import (
	"time"

	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/parts"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// Every write waits for its owner's disk, and every birth for its shard's. So a regional whose disk is slow hands the system groups
// that it owns to their other voters. It keeps its own voters, which a quorum can do without, and returnShards brings them back.
const (
	stepAsideEvery = time.Second
	stepAsideAfter = 2500 * time.Millisecond // a bulk load makes syncs as slow, for a second or two
)

func (rp *Repairer) stepAside() {
	if !rp.Links.Pressed() {
		rp.stepAsideAt = rp.Now() + stepAsideAfter
	}
	if !rp.Health.Regional() || rp.Now() < rp.stepAsideAt {
		return
	}
	rp.stepAsideAt = rp.Now() + stepAsideEvery
	var owned []state.Group
	rp.Table.Scan("$", rp.Part(mostSystemGroups), func(name state.Group, voter *core.Voter) {
		if name.System() && voter.Header.Exists() && voter.Promised.Owner == rp.Self && rp.mover.Successor(&voter.Header.Config) >= 0 {
			owned = append(owned, name)
		}
	})
	for _, name := range owned[:min(len(owned), rp.Part(parts.MaxChanges))] {
		r := rp.Table.Get(name)
		switch {
		case r == nil:
		case !r.Owns(): // an earlier run did
			rp.Router.Send(&route.Call{Group: name, Op: route.Touch}, route.Options{}, func(*route.Answer) {})
		default:
			rp.mover.HandTo(r, rp.mover.Successor(&r.Header.Config), placement.ReasonShed, func() {})
		}
	}
}
