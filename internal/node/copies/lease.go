package copies

import (
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// A repeat of an early write must run under the same code, or not at all. A site's lease tells the owner which requests that concerns.

// lease is the one that has committed, as far as the copy shows. The site must be open.
func (r *replica) lease() state.Lease {
	stream, _ := state.StreamByID(r, r.site.pendingLog.Stream)
	return stream.Lease
}

func (r *replica) needsLease() bool { return r.answersEarly() && r.keeper.believesFreshMark() }

func (r *replica) lacksLease() bool {
	return r.needsLease() && r.site.open() && r.lease().Until < r.keeper.Health.Time().UnixMilli()
}

// askLease gives what the site asks for, and binds it to the floor. The owner decides for how long: any Until asks for more.
func (r *replica) askLease() (asked state.Lease) {
	iv, s, name := r.keeper.invoker, r.site, r.group.Public().Function
	versions := iv.Catalog.Versions(name)
	if iv.Migration(r.group, &r.Header) != nil { // which is postponed, or ends the stream
		versions = iv.Readers(name, &r.Header)
	}
	floor := uint64(len(versions))
	if s.open() && !mutant.On("a site's floor passes its pending writes") {
		for _, w := range s.pendingLog.after(s.pendingLog.committed) {
			floor = min(floor, w.Record.FunctionVersion)
		}
	}
	if !s.running {
		s.floor = max(s.floor, floor)
	}
	if asked.Floor = s.floor; r.needsLease() {
		asked.Until = 1
	}
	return asked
}

// leaseAllows reports whether a request may be answered early under a version. No client can repeat a minted ID.
func (r *replica) leaseAllows(id state.RequestID, version uint64) bool {
	if id.Minted() {
		return true
	}
	// No owner runs earlier code than has written the group.
	ownersHaveIt := version <= r.Header.FunctionVersion || mutant.On("a site answers early under code that its owner lacks")
	return ownersHaveIt && version >= r.site.floor && (r.lease().Covers(id) || mutant.On("a site answers early past its lease"))
}
