package repair

import (
	"slices"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/state"
)

// A node that has booted lacks the word of every absent peer that it has ever met, but needs only that of those which its replicas still name.

const searchAwaitedEvery = 3 * time.Second

type awaitedSearch struct {
	unnamed []member.ID // of the unexcused, by the last search
	at      time.Duration
	reading bool
}

// StoppedBy lists the peers for want of whose word some of the lane's voters can't vote.
func (rp *Repairer) StoppedBy() []string {
	return slices.DeleteFunc(rp.Guard.Unexcused(), func(name string) bool { return slices.Contains(rp.awaited.unnamed, member.IDOf(name)) })
}

func (rp *Repairer) tickAwaited() {
	a := &rp.awaited
	if a.reading || rp.Now() < a.at {
		return
	}
	if a.at = rp.Now() + searchAwaitedEvery; len(rp.StoppedBy()) == 0 {
		return
	}
	var unnamed []member.ID
	for _, name := range rp.Guard.Unexcused() {
		unnamed = append(unnamed, member.IDOf(name))
	}
	live := rp.unretired()
	a.reading = true
	rp.Table.ReadAside(func(disk env.Reader) {
		eachVoter(disk, func(_ state.Group, voter *core.Voter) {
			h := &voter.Header
			unnamed = slices.DeleteFunc(unnamed, func(node member.ID) bool {
				votes := func(other state.VoterID) bool { return other.Node == node && live(other) }
				return (slices.ContainsFunc(h.Config.AllVoters(), votes) || slices.Contains(h.FormerNodes(), node)) && h.Config.Quorum(live)
			})
		})
	}, func() { *a = awaitedSearch{unnamed: unnamed, at: rp.Now() + searchAwaitedEvery} })
}
