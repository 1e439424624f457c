package state

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// Stamps make a request's second run harmless only under the code of its first, on one history. So no sheet passes the beginning of an era,
// and one passes a change of code only if no other code has decided one of its requests otherwise. See docs/internals/protocol.md.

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
	listed     int64  // as handedIn, of the sheets with a list
	layout     uint64 // of the code whose sheets fit, unless that is only the header's
	turned     uint64 // the Seq of the last write that changed the code, or took a decision of other code
	unrun      uint64 // that of the last which let a player's given-up write go without a run, for its age
	fallen     uint64 // that of the last which took a stamp back
	generation uint64 // of the time then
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
	if wire.More(c, b.listed != 0 || b.layout != 0 || b.turned != 0 || b.unrun != 0) {
		wire.Int(c, &b.listed)
		wire.Fixed64(c, &b.layout)
		wire.Uint(c, &b.turned)
		wire.Uint(c, &b.unrun)
		wire.Uint(c, &b.fallen)
		wire.Uint(c, &b.generation)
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
	if b.era, b.layout = d.Seq(), 0; d.Cause.Method == ImportMethod {
		b.replaced, r.Horizon = mutant.Zero("an import keeps the sessions of merged sheets", b.era), b.horizonWithoutStamps(r.Horizon)
	}
	b.leaveCode(r, latestID)
	d.setBarriers(&b)
}

// ChangeCode follows the first write by a version. It is given the layouts of the last writer's keys and of its own.
func (d *Draft) ChangeCode(was *Header, wasLayout, layout uint64, latestID int64) {
	b := barriersOf(d)
	switch lets := d.Cluster >= version.Fifth && layout != 0 && !mutant.On("a deploy drops every sheet"); {
	case was.NeverWritten() && !lets:
	case was.NeverWritten(): // so a sheet of the same code has missed nothing
		b.layout = layout
		d.setBarriers(&b)
	case lets && wasLayout == layout && was.FunctionVersion < d.Header.FunctionVersion:
		b.layout, b.turned = layout, d.Seq()
		b.leaveCode(&d.Header.Requests, latestID)
		d.setBarriers(&b)
	default:
		d.BeginEra(latestID)
	}
}

// takeStampBack follows the end of a stamp that a wrong time has left. Like a change of code, that may give a request's second run another effect.
func (d *Draft) takeStampBack(generation uint64, latestID int64) {
	if d.Cluster < version.Fifth || mutant.On("a stamp that is taken back drops every sheet") {
		d.BeginEra(latestID)
		return
	}
	b := barriersOf(d)
	if b.fallen = d.Seq(); b.generation != generation { // only requests from before the jump can have lost to such a stamp
		b.generation, b.turned = generation, d.Seq()
		b.leaveCode(&d.Header.Requests, latestID)
	}
	d.setBarriers(&b)
}

// spansJump reports whether a stamp has been taken back since a sheet began, and its site then went by the wrong time.
// Its IDs may be as far ahead, and would replace later writes.
func (s *Sheet) spansJump(b *barriers) bool {
	return s.Seq < b.fallen && s.Generation < b.generation && !mutant.On("a sheet passes a jump of the time")
}

// leaveCode counts all that the group has decided so far as other code's.
func (b *barriers) leaveCode(r *Requests, latestID int64) {
	b.expireUnlisted(r)
	b.earlier = max(r.Horizon, b.unrecorded, min(r.Newest, latestID)) // a record from further ahead is kept until then
}

func (b *barriers) expireUnlisted(r *Requests) {
	if !mutant.On("an era leaves the IDs of sheets unexpired") {
		b.unrecorded, r.Newest = b.handedIn, max(r.Newest, b.handedIn)
	}
}

// takeOthers follows a decision on IDs up to a date, by other code than the header's.
func (b *barriers) takeOthers(date int64, seq uint64) {
	if !mutant.On("other code's decisions leave no trace") {
		b.earlier, b.turned = max(b.earlier, date), seq
	}
}

// A note says which version has decided a request that has no record. It is a Record under a key of its own, so it moves and is forgotten like any.
// Its Version is the Seq of its sheet. The kind stands where a UUIDv7 has its version.
type noteKind byte

const (
	ranOnSheet noteKind = 0xa0 // and a later write has replaced it there, or it was given up and had lost
	fencedOff  noteKind = 0xb0
)

func (id RequestID) note(kind noteKind) RequestID {
	return id[:7] + RequestID([]byte{byte(kind) | id[7]&0x0f}) + id[8:]
}

// NoteFence keeps the sheets of other code from bringing a request that a version has fenced off.
func (d *Draft) NoteFence(id RequestID, functionVersion uint64, latestID int64) {
	b := barriersOf(d)
	if !id.Dated() || d.Cluster < version.Fifth || functionVersion == d.Header.FunctionVersion && b.layout == 0 || mutant.On("other code's fence is no clash") {
		return
	}
	if d.setRecord(id.note(fencedOff), Record{FunctionVersion: functionVersion}); !d.Header.TakesWritesOf(functionVersion) {
		date, _ := id.time()
		b.takeOthers(min(date, latestID), d.Seq())
		d.setBarriers(&b)
	}
}

// NoteUnportable says that a version has run or refused a player's call of a method as no site could have.
func (d *Draft) NoteUnportable(method string, functionVersion uint64) {
	if d.Cluster >= version.Fifth && lastUnportable(d, method) < functionVersion && !mutant.On("a player's write that only the owner decides is no clash") {
		d.set(methodKeys+method, []byte(bigEndian(functionVersion)))
	}
}

func lastUnportable(keys Keys, method string) uint64 {
	if stored, ok := keys.Get(methodKeys + method); ok {
		return binary.BigEndian.Uint64(stored)
	}
	return 0
}

// NoteUnrun says that a player's given-up write counts as settled because its ID has expired, though it may be on a sheet.
func (d *Draft) NoteUnrun() {
	b := barriersOf(d)
	b.unrun = d.Seq()
	d.setBarriers(&b)
}

// suitsAnyCode reports whether no other code can have decided one of a sheet's requests otherwise, whichever of them it has met.
// That needs no IDs. A player's portable write has one key and one stamp under any code of a layout, so a second run is as harmless as with no deploy.
func (s *Sheet) suitsAnyCode(h *Header, keys Keys, b *barriers) bool {
	if !s.OfPlayers || s.Seq < b.unrun || slices.ContainsFunc(s.Methods, func(method string) bool { return lastUnportable(keys, method) > s.Writer }) {
		return false
	}
	merged := MergedCount(keys, s.SheetName)
	return !slices.ContainsFunc(s.Writes, func(w SheetWrite) bool { return w.Number > merged && w.differsFromRun(h, keys) })
}

// differsFromRun reports whether another run of the write has left its key otherwise, so that a reader of the sheet would see both.
func (w *SheetWrite) differsFromRun(h *Header, keys Keys) bool {
	e := &w.Effect
	if last, _ := stampOfKey(keys, e.Key); last != stampOf(w.ID, w.Digest) || mutant.On("two codes' values of one write are both shown") {
		return false
	}
	stored, present := keys.Get(valueKeys + e.Key)
	if it, _ := decodeItem(stored); present {
		return e.Op != function.Put || it.Kind != e.Kind || !bytes.Equal(it.Bytes, e.Value)
	}
	return e.Op == function.Put && e.At > h.Time
}

// clashes reports whether other code may have decided a request that a sheet has answered, and that a state has yet to take.
func (s *Sheet) clashes(h *Header, keys Keys, b *barriers) bool {
	sameCode := s.FunctionVersion == h.FunctionVersion
	switch {
	case !h.TakesWritesOf(s.FunctionVersion) && (s.Layout == 0 || s.Layout != b.layout):
		return !mutant.On("a sheet passes code of another form")
	case s.suitsAnyCode(h, keys, b) && !mutant.On("a player's sheet needs its IDs"):
		return false
	case !s.Listed():
		return !h.TakesWritesOf(s.FunctionVersion) || s.Seq < b.turned && !mutant.On("a sheet with no list follows one of other code")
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
		if note, ok := r.find(keys, id.note(ranOnSheet)); ok && (note.FunctionVersion != functionVersion || note.Version < max(b.era, b.fallen)) {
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
	return r.Forgot(keys, id) && id.OfThisEra(keys) && !mutant.On("a given-up write is settled by its age")
}
