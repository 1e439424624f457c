package state

import (
	"cmp"
	"iter"
	"slices"

	"tagalong/internal/node/mutant"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// Stamps make a request's second run harmless only under the code of its first, on one history. So no sheet passes the beginning of an era,
// and one passes a change of code only if no other code has decided a request that it lists. See docs/internals/protocol.md.

// barriers are what a group knows of the sheets that it can't take.
type barriers struct {
	era        uint64 // the Seq of the last write that no earlier sheet may follow
	replaced   uint64 // that of the last import, which has also undone the sheets that were merged
	floor      stamp
	handedIn   int64     // the latest date of an ID that a merged sheet with no list has answered
	methods    methodSet // that those have answered
	unrecorded int64     // handedIn, when the code last changed
	earlier    int64     // the latest of an ID that other code than the header's, or an earlier era, may have decided
	sheets     uint64    // places that have been given out in the ring

	// These are zero before version.Fifth.
	listed int64  // as handedIn, of the sheets with a list
	oldest uint64 // the earliest version whose sheets fit, unless that is the header's
	turned uint64 // the Seq of the last write that changed the code, or took a decision of other code
}

func (b *barriers) Code(c *wire.Coder) {
	wire.Uint(c, &b.era)
	wire.Uint(c, &b.replaced)
	floor := b.floor[:]
	wire.Bytes(c, &floor)
	c.Require(func() bool { return len(floor) == len(b.floor) })
	copy(b.floor[:], floor)
	wire.Int(c, &b.handedIn)
	b.methods.Code(c)
	wire.Int(c, &b.unrecorded)
	wire.Int(c, &b.earlier)
	wire.Uint(c, &b.sheets)
	if wire.More(c, b.listed != 0 || b.oldest != 0 || b.turned != 0) {
		wire.Int(c, &b.listed)
		wire.Uint(c, &b.oldest)
		wire.Uint(c, &b.turned)
	}
}

func barriersOf(keys Keys) (b barriers) {
	load(keys, barriersKey, &b)
	return b
}

func (d *Draft) setBarriers(b *barriers) { d.set(barriersKey, wire.Encode(b)) }

// horizonWithoutStamps is the Horizon of a state that has lost its stamps, which alone make the repeat of a replaced write harmless.
func (b *barriers) horizonWithoutStamps(horizon int64) int64 {
	return max(horizon, b.handedIn, b.listed)
}

// BeginEra shuts out every sheet that began before this write. If it is an import, their sessions are lost too.
func (d *Draft) BeginEra(latestID int64) {
	b, r := barriersOf(d), &d.Header.Requests
	if b.era, b.oldest = d.Seq(), 0; d.Cause.Method == ImportMethod {
		b.replaced, r.Horizon = mutant.Zero("an import keeps the sessions of merged sheets", b.era), b.horizonWithoutStamps(r.Horizon)
	}
	b.leaveCode(r, latestID)
	d.setBarriers(&b)
}

// ChangeCode follows the first write by a version. Oldest is the earliest whose keys have the same form, in an unbroken line.
func (d *Draft) ChangeCode(was *Header, oldest uint64, latestID int64) {
	now := d.Header.FunctionVersion
	switch lets := d.Cluster >= version.Fifth && oldest < now && !mutant.On("a deploy drops every sheet"); {
	case was.NeverWritten() && !lets:
	case was.NeverWritten(): // so a sheet of the same code has missed nothing
		b := barriersOf(d)
		b.oldest = oldest
		d.setBarriers(&b)
	case lets && oldest <= was.FunctionVersion && was.FunctionVersion < now:
		b := barriersOf(d)
		b.oldest, b.turned = oldest, d.Seq()
		b.leaveCode(&d.Header.Requests, latestID)
		d.setBarriers(&b)
	default:
		d.BeginEra(latestID)
	}
}

// leaveCode counts all that the group has decided so far as other code's.
func (b *barriers) leaveCode(r *Requests, latestID int64) {
	if !mutant.On("an era leaves the IDs of sheets unexpired") {
		b.unrecorded, r.Newest = b.handedIn, max(r.Newest, b.handedIn)
	}
	b.earlier = max(r.Horizon, b.unrecorded, min(r.Newest, latestID)) // a record from further ahead is kept until then
}

// takeOthers follows a decision on IDs up to a date, by other code than the header's.
func (b *barriers) takeOthers(date int64, seq uint64) {
	if !mutant.On("other code's decisions leave no trace") {
		b.earlier, b.turned = max(b.earlier, date), seq
	}
}

// A note says which version has decided a request that has no record. It is a Record under a key of its own, so it moves and is forgotten like any.
// Its Version is the Seq of its write. The kind stands where a UUIDv7 has its version.
type noteKind byte

const (
	ranOnSheet noteKind = 0xa0 // and a later write has replaced it there, or it was given up and had lost
	fencedOff  noteKind = 0xb0
)

func (id RequestID) note(kind noteKind) RequestID {
	return id[:7] + RequestID([]byte{byte(kind) | id[7]&0x0f}) + id[8:]
}

func (d *Draft) note(id RequestID, kind noteKind, functionVersion uint64) {
	d.setRecord(id.note(kind), Record{Version: d.Seq(), FunctionVersion: functionVersion})
}

// NoteFence keeps the sheets of other code from bringing a request that a version has fenced off.
func (d *Draft) NoteFence(id RequestID, functionVersion uint64, latestID int64) {
	b := barriersOf(d)
	if !id.Dated() || d.Cluster < version.Fifth || functionVersion == d.Header.FunctionVersion && b.oldest == 0 || mutant.On("other code's fence is no clash") {
		return
	}
	if d.note(id, fencedOff, functionVersion); !d.Header.TakesWritesOf(functionVersion) {
		date, _ := id.time()
		b.takeOthers(min(date, latestID), d.Seq())
		d.setBarriers(&b)
	}
}

// clashes reports whether other code may have decided a request that a sheet has answered, and that a state has yet to take.
func (s *Sheet) clashes(h *Header, keys Keys, b *barriers) bool {
	sameCode := s.FunctionVersion == h.FunctionVersion
	switch {
	case !s.Listed():
		return !h.TakesWritesOf(s.FunctionVersion) || s.Seq < b.turned && !mutant.On("a sheet with no list follows one of other code")
	case !h.TakesWritesOf(s.FunctionVersion) && (s.FunctionVersion < cmp.Or(b.oldest, h.FunctionVersion) || s.FunctionVersion > h.FunctionVersion):
		return !mutant.On("a sheet passes code of another form")
	}
	forgotten := mutant.Zero("a sheet passes other code though its IDs have expired", max(h.Requests.Horizon, b.handedIn))
	for id := range s.idsAfter(MergedCount(keys, s.SheetName)) {
		date, _ := id.time()
		if sameCode && date > b.earlier {
			continue
		}
		if date <= forgotten {
			return true
		}
		for _, key := range [...]RequestID{id, id.note(ranOnSheet), id.note(fencedOff)} {
			if decided, ok := h.Requests.find(keys, key); ok && decided.FunctionVersion != s.FunctionVersion && !mutant.On("a sheet passes a clash") {
				return true
			}
		}
	}
	return false
}

// MayHaveRunOnSheet reports whether a request that has no record may have run under other code or in an earlier era, and so must count as expired.
//
// Of a sheet with no list that is a guess. A player can have written only its own key there, under one of the prefixes that the function has had,
// and that key's stamp is then as high.
func (r *Requests) MayHaveRunOnSheet(keys Keys, id RequestID, functionVersion uint64, method, player string, prefixes iter.Seq[string]) bool {
	date, _ := id.time()
	if !id.Dated() || date > r.Newest {
		return false
	}
	b := barriersOf(keys)
	if date <= b.listed {
		if note, ok := r.find(keys, id.note(ranOnSheet)); ok && (note.FunctionVersion != functionVersion || note.Version < b.era) {
			return !r.Taken(keys, id)
		}
	}
	if date > b.unrecorded || !slices.Contains(b.methods, method) || r.Taken(keys, id) {
		return false
	}
	if player == "" {
		return true
	}
	for prefix := range prefixes {
		if own, _ := stampOfKey(keys, prefix+player); !stampOf(id, 0).above(own) {
			return !mutant.On("a player's replaced write runs again in a later era")
		}
	}
	return false
}

// OfThisEra reports whether a UUIDv7 is too new to have run under other code, or in an earlier era. Only then may it run without a look at the records.
func (id RequestID) OfThisEra(keys Keys) bool {
	date, _ := id.time()
	return date > barriersOf(keys).earlier || mutant.On("an ID from an earlier era runs again")
}

// LetsGivenUpRun reports whether an ID has expired, and its portable write must run all the same if it is given up.
// That may be on a sheet however old it is, and its stamp makes a second run harmless.
func (r *Requests) LetsGivenUpRun(keys Keys, id RequestID) bool {
	return r.expired(id) && !r.Taken(keys, id) && id.OfThisEra(keys) && !mutant.On("a given-up write is settled by its age")
}
