package core

import (
	"maps"
	"slices"
	"strings"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// Get reads the disk within the turn. While the device is slow, a call or an update for a group that isn't in memory first waits
// for a prefetch, so that it holds up no other group. To the protocol that is a message which took longer to arrive.

const (
	maxPrefetchWaiters = 1024 // more are served at once, which slows the turns and so has the intake refuse calls
	prefetchBytes      = 16 << 10
	// Work goes on without a prefetch that takes this long. If the disk hangs, a turn then hangs too, and the host sends the clients away.
	longestPrefetch = 2 * time.Second
)

type prefetches struct {
	waiters map[state.Group][]prefetchWaiter // has each group that is being read
	waiting int
}

type prefetchWaiter struct {
	deadline time.Duration
	then     func()
}

// Cold reports whether work for a group should wait for Prefetch.
func (t *Table) Cold(group state.Group) bool {
	return t.Prefetcher != nil && t.Prefetcher.Slow() && t.prefetches.waiting < maxPrefetchWaiters && t.resident.get(group) == nil
}

// Prefetch calls then in a later turn, once Get would not wait for the device. Those of one group are called in order, or else at their deadlines.
func (t *Table) Prefetch(group state.Group, deadline time.Duration, then func()) {
	p := &t.prefetches
	if p.waiters == nil {
		p.waiters = map[state.Group][]prefetchWaiter{}
	}
	group = state.Group(strings.Clone(string(group)))
	earlier, reading := p.waiters[group]
	p.waiters[group] = append(earlier, prefetchWaiter{min(deadline, t.Now()+longestPrefetch), then})
	if p.waiting++; reading {
		return
	}
	t.Prefetcher.Prefetch(func(disk env.Reader) { readVoter(disk, group) }, func() {
		waiters := p.waiters[group]
		delete(p.waiters, group)
		p.waiting -= len(waiters)
		t.Arrive()
		for _, w := range waiters {
			w.then()
		}
	})
}

// skipPrefetch lets the work that waits for a group go first, since later work is about to read the group anyway.
func (t *Table) skipPrefetch(group state.Group) {
	p := &t.prefetches
	if p.waiting == 0 || len(p.waiters[group]) == 0 {
		return
	}
	waiters := p.waiters[group]
	p.waiters[group] = nil
	p.waiting -= len(waiters)
	for _, w := range waiters {
		w.then()
	}
}

func (t *Table) tickPrefetches() {
	p, now := &t.prefetches, t.Now()
	if p.waiting == 0 || mutant.On("a prefetch is awaited for ever") {
		return
	}
	for _, group := range slices.Sorted(maps.Keys(p.waiters)) {
		p.waiters[group] = slices.DeleteFunc(p.waiters[group], func(w prefetchWaiter) bool {
			if now >= w.deadline {
				p.waiting--
				t.Later(w.then)
			}
			return now >= w.deadline
		})
	}
}

// readVoter reads a voter's record and its first keys, which for most groups are all.
func readVoter(disk env.Reader, group state.Group) {
	var voter Voter
	if value, ok := disk.Get(keyspace.Voter.Key(string(group))); ok && wire.Decode(value, &voter) == nil {
		new(state.Summing).Advance(voter.Slot.In(disk), prefetchBytes)
	}
}

func (t *Table) receiveUpdate(from frames.Sender, u *update) {
	if !t.putsOff(from, u) {
		t.takeUpdate(from, u)
	}
}

// takeUpdate is onUpdate, after a prefetch if the voter is cold.
func (t *Table) takeUpdate(from frames.Sender, u *update) {
	if u.Voter.Serial == copySerial || !t.Cold(u.Group) {
		t.skipPrefetch(u.Group)
		t.onUpdate(from, u)
	} else {
		t.Prefetch(u.Group, t.Now()+longestPrefetch, t.keepUpdate(from, u, t.onUpdate))
	}
}

// keepUpdate gives the work of handling an update in a later turn.
func (t *Table) keepUpdate(from frames.Sender, u *update, handle func(frames.Sender, *update)) func() {
	kept := *u
	kept.Steps, kept.Header.Config.Voters = slices.Clone(u.Steps), slices.Clone(u.Header.Config.Voters)
	return func() {
		if t.Guard.StillAdmits(from) { // it may have restarted meanwhile
			handle(from, &kept)
		}
	}
}
