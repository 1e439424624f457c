package repair

import (
	"math"
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/state"
)

// frozen gives a test of seats as it stands now, for another goroutine. The test must fail every disk that has been replaced, and all
// or none of the others of a node.
func (rp *Repairer) frozen(fails func(state.SeatID) bool) func(state.SeatID) bool {
	firstSound := map[member.ID]uint32{} // of each node's incarnations
	for _, m := range rp.Catalog.Members() {
		if firstSound[m.ID] = m.Incarnation; fails(state.SeatID{Node: m.ID, Incarnation: m.Incarnation}) {
			firstSound[m.ID] = math.MaxUint32
		}
	}
	return func(seat state.SeatID) bool { return seat.Incarnation < firstSound[seat.Node] }
}

// mayBeMisplaced gives a test, for another goroutine, that passes every config which is misplaced just now.
func (rp *Repairer) mayBeMisplaced() func(*state.Config) bool {
	suspect, domains := rp.frozen(rp.weak), map[member.ID]string{}
	for _, m := range rp.Catalog.Members() {
		domains[m.ID] = m.Domain
	}
	return func(config *state.Config) bool {
		crowded := func(seat state.SeatID) bool {
			return domains[seat.Node] != "" && (&state.Config{Seats: config.Seats}).Quorum(func(other state.SeatID) bool { return domains[other.Node] == domains[seat.Node] })
		}
		// A majority includes one of the first half.
		return slices.ContainsFunc(config.Seats, suspect) || slices.ContainsFunc(config.Next, suspect) ||
			slices.ContainsFunc(config.Seats[:(len(config.Seats)+1)/2], crowded)
	}
}

// mayNeedRepair gives a test for core.Search that passes every seat which repair would pick just now.
func (rp *Repairer) mayNeedRepair() func(*core.Seat) bool {
	suspect := rp.mayBeMisplaced()
	return func(seat *core.Seat) bool { return suspect(&seat.Header.Config) || movedUnlisted(&seat.Header) }
}

// movedUnlisted is true of a group that can be found only through first seats which it is leaving, so it may lose no more of them.
func movedUnlisted(h *state.Header) bool {
	return h.Published == 0 && h.Config.Number > 1 && state.BornMinted(h.Born)
}
