package state

import (
	"encoding/binary"
	"iter"
	"math"
	"math/rand/v2"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/session"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// A sheet is what a cut-off site has taken: the latest portable write of each key. The site lays it over its copy, and the owner
// over the group, by the same Merge. It goes in whole or not at all, since whoever saw one of its writes may have seen any other.
//
// A sheet only grows in Count, and each key's stamp only rises. So a merge at some Count holds all that the sheet showed up to then,
// and a group need remember no more of it than that number.

const (
	// MaxListed bounds the IDs that a sheet lists. One that has answered more writes lists none.
	MaxListed = 16_384
	idBytes   = 16

	// A sheet's Nonce is a random part and then a serial. Its site draws that part anew unless all its earlier sheets have been saved,
	// so a group needs one row for each part, with the last serial and Count that it has merged.
	serialBits, countBits = 24, 40
	// Before version.Fifth each sheet has a row of its own, and a group keeps so many.
	formerRows = 1024
)

// NextNonce gives a site's next, which has a new random part if last is zero.
func NextNonce(last uint64, random *rand.Rand) uint64 {
	if last == 0 || (last+1)>>serialBits != last>>serialBits {
		return random.Uint64()<<serialBits | 1
	}
	return last + 1
}

// What a session token says of a sheet.
type (
	SheetName = session.SheetName
	SheetMark = session.SheetMark
)

// Sheet is a site's writes to one group.
type Sheet struct {
	SheetMark
	FunctionVersion uint64       // that has run them
	Newest          int64        // the latest date of an ID that it has answered
	Methods         methodSet    // that it has answered
	Writes          []SheetWrite // one for each key, in the order that they were taken
	IDs             []byte       // the UUIDs of all that it has answered, in that order, or none. Empty before version.Fifth
	Terms
}

// Terms say what a sheet's writes rest on, and so which changes of its group they outlast. They are zero if it began before version.Fifth.
type Terms struct {
	Layout     uint64 // of its code
	Writer     uint64 // the FunctionVersion of its copy, when it began
	Generation uint64 // of the time then, or zero if its site doubted that
	OfPlayers  bool   // it has answered nobody else
}

// Code implements wire.Value.
func (t *Terms) Code(c *wire.Coder) {
	wire.Fixed64(c, &t.Layout)
	wire.Uint(c, &t.Writer)
	wire.Uint(c, &t.Generation)
	wire.Flags(c, &t.OfPlayers)
}

// Code implements wire.Value.
func (s *Sheet) Code(c *wire.Coder) {
	s.CodeHead(c)
	if wire.Slice(c, &s.Writes); wire.More(c, s.Layout != 0) {
		s.Terms.Code(c)
		wire.Bytes(c, &s.IDs)
		c.Require(func() bool { return s.Layout != 0 && (len(s.IDs) == 0 || s.Listed()) })
		for i := range s.Writes {
			wire.Int(c, &s.Writes[i].Left)
		}
	}
	c.Require(func() bool { return s.Count < 1<<countBits })
}

// Listed reports whether the sheet has the IDs of all that it has answered.
func (s *Sheet) Listed() bool { return s.Count <= MaxListed && uint64(len(s.IDs)) == s.Count*idBytes }

// idsAfter gives those that follow some Count.
func (s *Sheet) idsAfter(count uint64) iter.Seq[RequestID] {
	return func(yield func(RequestID) bool) {
		for id := range slices.Chunk(s.IDs[min(count, uint64(len(s.IDs)/idBytes))*idBytes:], idBytes) {
			if !yield(RequestID(timedKeys + string(id))) {
				return
			}
		}
	}
}

// CodeHead codes all but the Writes, the IDs and the Terms.
func (s *Sheet) CodeHead(c *wire.Coder) {
	s.SheetMark.Code(c)
	wire.Uint(c, &s.FunctionVersion)
	wire.Int(c, &s.Newest)
	s.Methods.Code(c)
}

// Answer counts one more write, whether or not it has won its key. Unless it may list that, it gives up its list.
func (s *Sheet) Answer(id RequestID, method string, mayList bool) {
	if mayList && s.Listed() {
		s.IDs = append(s.IDs, id.UUID()...)
	} else {
		s.IDs = nil
	}
	date, _ := id.time()
	s.Count, s.Newest = s.Count+1, max(s.Newest, date)
	s.Methods = s.Methods.with(method)
}

// methodSet is sorted.
type methodSet []string

func (m *methodSet) Code(c *wire.Coder) { wire.Each(c, (*[]string)(m), wire.String[string]) }

func (m methodSet) with(more ...string) methodSet {
	all := slices.Concat(m, more)
	slices.Sort(all)
	return slices.Compact(all)
}

// SheetWrite is a portable write.
type SheetWrite struct {
	Number uint64 // the sheet's Count, when it was the last
	ID     RequestID
	Digest uint64
	Cause  Cause
	Result []byte
	Effect function.Effect
	Left   int64 // milliseconds of a put's lifetime, by its site's count, or zero if it has none. Its Sheet codes this
}

// Code implements wire.Value.
func (w *SheetWrite) Code(c *wire.Coder) {
	e := &w.Effect
	wire.Uint(c, &w.Number)
	wire.String(c, &w.ID)
	wire.Fixed64(c, &w.Digest)
	wire.String(c, &w.Cause.Method)
	wire.Uint(c, &w.Cause.Caller.Kind)
	wire.String(c, &w.Cause.Caller.ID)
	wire.Bytes(c, &w.Result)
	wire.Uint(c, &e.Op)
	wire.String(c, &e.Key)
	wire.Uint(c, &e.Kind)
	wire.Bytes(c, &e.Value)
	wire.Int(c, &e.At)
	c.Require(func() bool {
		return w.ID.Dated() && (e.Op == function.Delete || e.Op == function.Put && e.At >= 0 && wellFormedValue(item{Entry: entryOf(e)}.encode()))
	})
}

// Bytes is about what the write takes in a message.
func (w *SheetWrite) Bytes() int {
	return 48 + len(w.Cause.Method) + len(w.Cause.Caller.ID) + len(w.Result) + len(w.Effect.Key) + len(w.Effect.Value)
}

// MaySoonBeFloored reports whether the write is a lasting put under an ID so old that even a short cut could cost its whole sheet. See Fits.
func (w *SheetWrite) MaySoonBeFloored(now int64) bool {
	const oldID = 60_000
	date, _ := w.ID.time()
	return date < now-oldID && !isBrief(w.Effect.Op, w.Effect.At, date) && !mutant.On("a site takes a lasting put under an old ID")
}

// TakesWritesOf reports whether a version of the function is the last to have written the state, or may be the first.
func (h *Header) TakesWritesOf(functionVersion uint64) bool {
	return h.FunctionVersion == functionVersion || h.NeverWritten()
}

// Fits reports whether the sheet may be laid over a state. Owner and site ask alike.
// A put that is at or below the floor may be older than a delete which has been forgotten, or newer, and nothing can tell.
func (s *Sheet) Fits(h *Header, keys Keys) bool {
	b := barriersOf(keys)
	sameEra := s.Born == h.Born && !h.Deleted && !h.Importing && s.Seq >= b.era
	if (!sameEra || s.spansJump(&b) || s.clashes(h, keys, &b)) && !mutant.On("a sheet passes a barrier") {
		return false
	}
	return !slices.ContainsFunc(s.Writes, func(w SheetWrite) bool {
		own := stampOf(w.ID, w.Digest)
		if isBrief(w.Effect.Op, w.Effect.At, own.date()) && !mutant.On("a brief put below the floor drops its sheet") {
			return false
		}
		last, floored := stampOfKey(keys, w.Effect.Key)
		return floored && !own.above(last) && !mutant.On("an old put is dropped alone")
	})
}

// Shorten has no put last beyond what is left of its lifetime, and reports whether one would have. Its ID may be by another clock than the cluster's.
func (s *Sheet) Shorten(now int64) (shortened bool) {
	for i := range s.Writes {
		if w := &s.Writes[i]; w.Left != 0 && w.Left < w.Effect.At-now-DatesAgree {
			w.Effect.At, shortened = max(now+DatesAgree+w.Left, 1), true
		}
	}
	return shortened
}

// formerKey has the Count of one sheet, before version.Fifth.
func formerKey(name SheetName) string {
	return mergedKeys + bigEndian(name.Seq) + bigEndian(name.Nonce)
}

func rowKey(name SheetName) string {
	return mergedKeys + bigEndian(uint64(name.Node)) + bigEndian(name.Nonce>>serialBits)
}

// rowOf has the serial above the Count.
func rowOf(mark SheetMark) uint64 { return mark.Nonce<<countBits | min(mark.Count, 1<<countBits-1) }

// MergedCount says how many of a sheet's writes a state holds, at least.
func MergedCount(keys Keys, name SheetName) uint64 {
	if stored, ok := keys.Get(rowKey(name)); ok {
		switch row, first := binary.BigEndian.Uint64(stored), rowOf(SheetMark{SheetName: name}); {
		case row>>countBits > first>>countBits:
			return math.MaxUint64
		case row >= first:
			return row - first
		}
	}
	if stored, ok := keys.Get(formerKey(name)); ok {
		return binary.BigEndian.Uint64(stored)
	}
	return 0
}

// LaySheet applies a sheet that Fits. No code runs, and no clock is read: a put that has ended is stored, and then expires like any other.
func (d *Draft) LaySheet(s *Sheet) {
	merged := MergedCount(d, s.SheetName)
	for i := range s.Writes {
		if s.Writes[i].Number > merged {
			d.MergeWrite(s, &s.Writes[i])
		}
	}
}

// MergeSheet is LaySheet at the owner, which also notes how much of the sheet the group holds.
func (d *Draft) MergeSheet(s *Sheet) {
	if len(s.Writes) > 1 && mutant.On("a sheet goes in by parts") {
		s.Writes = s.Writes[1:]
	}
	d.LaySheet(s)
	b, r := barriersOf(d), &d.Header.Requests
	for id := range s.idsAfter(MergedCount(d, s.SheetName)) {
		if !r.expired(id) && !r.Taken(d, id) && !mutant.On("a merge notes no replaced write") {
			d.setRecord(id.note(ranOnSheet), Record{Version: s.Seq, FunctionVersion: s.FunctionVersion})
		}
	}
	if s.Listed() {
		b.listed = max(b.listed, s.Newest)
	} else {
		b.handedIn, b.methods = max(b.handedIn, s.Newest), b.methods.with(s.Methods...)
	}
	if s.Layout != 0 && s.FunctionVersion != d.Header.FunctionVersion {
		b.takeOthers(s.Newest, d.Seq())
		if !s.Listed() {
			b.expireUnlisted(r)
		}
	}
	d.rememberCount(s.SheetMark, &b)
	d.setBarriers(&b)
}

// rememberCount keeps a row for good, since a session may come back at any time. Only a site's start, or a sheet that it drops, leads to another.
func (d *Draft) rememberCount(mark SheetMark, b *barriers) {
	if d.Cluster >= version.Fifth {
		d.set(rowKey(mark.SheetName), []byte(bigEndian(rowOf(mark))))
		return
	}
	key := formerKey(mark.SheetName)
	if _, known := d.Get(key); !known {
		place := recentKeys + bigEndian(b.sheets%formerRows)
		if oldest, ok := d.Get(place); ok {
			d.delete(string(oldest))
		}
		d.set(place, []byte(key))
		b.sheets++
	}
	d.set(key, []byte(bigEndian(mark.Count)))
}

// MergeWrite keeps the higher stamp. It records even a write that has lost, so that a repeat gets its result.
func (d *Draft) MergeWrite(s *Sheet, w *SheetWrite) {
	own, h := stampOf(w.ID, w.Digest), &d.Header
	if last, _ := stampOfKey(d, w.Effect.Key); own.above(last) || last == own && w.Effect.At < endUnder(d, w.Effect.Key, own) || mutant.On("the last merge wins") {
		effects := []function.Effect{w.Effect}
		effects[0].Stamp = own
		if h.NeverWritten() || h.FunctionVersion < s.FunctionVersion || mutant.On("a merge takes the code back") {
			h.FunctionVersion = s.FunctionVersion
		}
		d.Apply(effects, 0)
		h.Version++
		if last == own { // the call has been applied, and only its key's end comes sooner
			d.endStep(Cause{Method: ExpireMethod}, s.FunctionVersion, effects)
		} else {
			d.endStep(w.Cause, s.FunctionVersion, effects)
		}
	}
	if !h.Requests.expired(w.ID) && !h.Requests.Taken(d, w.ID) && !mutant.On("a sheet leaves no records") {
		d.Record(w.ID, Record{
			Digest: w.Digest, Player: w.Cause.Caller.Player(), Result: w.Result,
			Node: s.Node, Epoch: h.Epoch, Version: h.Version, FunctionVersion: s.FunctionVersion,
		})
	}
}

// JudgeSheets says how the sheets that a session has seen stand to this state, with a site's own laid over it. If one is missing, it gives that.
// Only its site can say whether a missing sheet of this era is still to come.
func (h *Header) JudgeSheets(marks session.SheetMarks, group Group, keys Keys, shown session.SheetMarks) (standing Standing, missing SheetMark) {
	if len(marks) == 0 || h.Level != call.Causal || mutant.On("a token's sheets are ignored") {
		return Met, missing
	}
	b := barriersOf(keys)
	for _, mark := range marks {
		switch {
		case mark.Born != h.Born && !bornAs(group, mark.Born): // it is another group's token
		case mark.Born != h.Born, mark.Seq < b.replaced:
			if !restoredWith(mark, keys) {
				return Lost, mark
			}
		case MergedCount(keys, mark.SheetName) >= mark.Count, shown.Covers(mark):
		case mark.Seq < b.era:
			return Lost, mark
		default:
			standing, missing = Behind, mark
		}
	}
	return standing, missing
}
