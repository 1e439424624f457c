package lane

import (
	"cmp"
	"reflect"
	"slices"

	"tagalong/internal/node/groups/moves"
	"tagalong/internal/service"
)

// AddTo adds the lane's part to its node's status, whose maps have been made.
func (l *Lane) AddTo(s *service.Status) {
	t, c := l.Table, l.Groups.Counters
	c.Runs, c.Births, c.Moves, c.Takeovers, c.Evictions, c.BytesCopied = l.Invoker.Runs, l.Router.Births, t.Handoffs, t.Takeovers, t.Evictions, t.BytesCopied
	c.LocalWrites, c.SheetsDropped = l.Copies.LocalWrites, l.Copies.SheetsDropped
	addCounters(&s.Counters, c)

	s.Resident += int64(t.Residents())
	s.Copies += int64(l.Copies.Count())
	s.Streams += int64(l.Leftovers.Count())
	s.Sheets += int64(l.Copies.Sheets())
	s.InFlight += int64(l.Router.InFlight())
	s.Unfed += l.Groups.Unfed()
	s.FeedHolds = service.JoinHolds(s.FeedHolds, l.Groups.FeedHolds()...)
	s.Failed += l.Groups.Failures.Count()
	s.UnderStrength += int64(t.Floored() + t.Copying())
	s.Remnants += l.Groups.Repairs.Remnants()
	s.Waiting = joinBacklogs(s.Waiting, l.Groups.WaitingMessages())
	s.StoppedBy = slices.Compact(slices.Sorted(slices.Values(append(s.StoppedBy, l.Groups.Repairs.StoppedBy()...))))
	s.Unchecked, s.Unconfirmed = s.Unchecked || t.Unchecked(), append(s.Unconfirmed, t.UnconfirmedSums()...)
	s.Draining = s.Draining || l.Copies.Draining()

	addCounts(s.TakeoversByCause, t.TakenOver)
	addCounts(s.MovesByReason, t.Moved.Owners)
	addCounts(s.ReconfigurationsByReason, t.Moved.Voters)
	for cause, copied := range t.Snapshots {
		s.Snapshots.Add(cause, copied.Count, copied.Bytes)
	}
	recent := slices.Concat(s.RecentMoves, l.Groups.Moves.Recent)
	slices.SortStableFunc(recent, func(a, b service.Move) int { return a.At.Compare(b.At) })
	s.RecentMoves = recent[max(len(recent)-moves.RecentKept, 0):]
}

func joinBacklogs(a, b *service.Backlog) *service.Backlog {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	if b.OldestMs > a.OldestMs {
		a, b = b, a
	}
	a.Messages += b.Messages
	return a
}

// addCounters keeps the longer of two stalls.
func addCounters(sums *service.Counters, counters service.Counters) {
	all, own := reflect.ValueOf(sums).Elem(), reflect.ValueOf(counters)
	for i := range all.NumField() {
		if sum := all.Field(i); sum.CanUint() {
			sum.SetUint(sum.Uint() + own.Field(i).Uint())
		} else {
			sum.SetInt(max(sum.Int(), own.Field(i).Int()))
		}
	}
}

func addCounts(sums, counts map[string]uint64) {
	for name, count := range counts {
		sums[name] += count
	}
}
