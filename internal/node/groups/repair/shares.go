package repair

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups/moves"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

const (
	shareAfter     = 30 * time.Second // a change of the regionals, since more may follow
	shareEvery     = time.Second / 2
	sharePerByte   = time.Second / (1 << 20)
	sharesPerSlice = 64

	firstShard = directory.ShardFunction + "/"
)

// sharer moves shards to the regionals that they would be born on today, so that added ones take their share, and so do those that
// have lost their voters. Nothing waits for that, so each owner moves one at a time, and yields to all else.
type sharer struct {
	regionals     []member.ID
	due, moving   bool
	cursor        state.Group // empty between passes
	at, settledAt time.Duration
}

// tickShares comes before tickSpread, which is due for the same reasons.
func (rp *Repairer) tickShares() {
	s := &rp.sharer
	s.due = s.due || !rp.spread
	if !rp.Health.Regional() || !s.due && s.cursor == "" || s.moving || rp.Now() < s.at || mutant.On("added regionals get no shards") {
		return
	}
	if regionals := rp.Planner.Regionals(); !slices.Equal(regionals, s.regionals) {
		s.regionals, s.settledAt = regionals, rp.Now()+shareAfter
	}
	if s.cursor == "" {
		s.due, s.cursor = false, firstShard
	}
	var chosen state.Group
	s.cursor = rp.Table.Scan(s.cursor, rp.Part(sharesPerSlice), func(name state.Group, voter *core.Voter) {
		if chosen != "" || !isShard(name) || !voter.Header.Exists() {
			return
		}
		if home := rp.awayFrom(name, &voter.Header.Config); home != nil {
			// The other voters keep looking too, in case the owner changes first.
			if s.due = true; rp.responsible(voter) && rp.mayShare(home) {
				chosen = name
			}
		}
	})
	if s.at = rp.Now() + shareEvery; chosen != "" {
		s.cursor, s.moving = chosen+"\x00", true
		rp.Router.Send(&route.Call{Group: chosen, Op: route.Touch}, route.Options{}, func(*route.Answer) { rp.sendHome(chosen) })
	} else if !isShard(s.cursor) {
		s.cursor = ""
	}
}

func isShard(name state.Group) bool { return name.Public().Function == directory.ShardFunction }

func (rp *Repairer) homeOf(shard state.Group) []member.ID {
	return rp.Planner.SystemVoters(directory.Hash(shard), directory.MostVoters(shard, rp.Catalog.Version()))
}

// awayFrom gives a shard's own regionals if one of them has no voter, and otherwise nil.
func (rp *Repairer) awayFrom(shard state.Group, config *state.Config) (home []member.ID) {
	home, voting := rp.homeOf(shard), state.Nodes(config.Voters)
	if !slices.ContainsFunc(home, func(node member.ID) bool { return !slices.Contains(voting, node) }) {
		return nil
	}
	return home
}

func (rp *Repairer) mayShare(home []member.ID) bool {
	unfit := func(node member.ID) bool { return node != rp.Self && !rp.Health.Steady(node) || rp.Health.Full(node) }
	return rp.Now() >= rp.sharer.settledAt && !rp.repairing() && !rp.Crowded() && !rp.Router.Overloaded && !slices.ContainsFunc(home, unfit)
}

func (rp *Repairer) sendHome(shard state.Group) {
	s, r := &rp.sharer, rp.Table.Get(shard)
	var home []member.ID
	if r != nil && r.Owns() && !r.Reconfiguring() && r.Header.Config.Has(r.ID) && r.QuorumInReach() {
		home = rp.awayFrom(shard, &r.Header.Config)
	}
	if s.moving = home != nil && rp.mayShare(home); s.moving {
		pause := (shareEvery + time.Duration(r.Header.Bytes)*sharePerByte) * time.Duration(rp.Lanes)
		r.Reconfigure(home, moves.ReasonReturned, false, func(bool) { s.moving, s.at = false, rp.Now()+pause })
	}
}
