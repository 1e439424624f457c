package state

import (
	"encoding/binary"
	"iter"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/session"
	"tagalong/internal/wire"
)

// A sheet is what a cut-off site has taken: the latest portable write of each key. The site lays it over its copy, and the owner
// over the group, by the same Merge. It goes in whole or not at all, since whoever saw one of its writes may have seen any other.
//
// A sheet only grows in Count, and each key's stamp only rises. So a merge at some Count holds all that the sheet showed up to then,
// and a group need remember no more of it than that number.

const (
	sheetsRemembered = 1024
)

// What a session token says of a sheet.
type (
	SheetName = session.SheetName
	SheetMark = session.SheetMark
)

// barriers are what a group knows of the sheets that it can't take.
type barriers struct {
	era        uint64 // the Seq of the last write that no earlier sheet may follow
	replaced   uint64 // that of the last import, which has also undone the sheets that were merged
	floor      stamp
	handedIn   int64     // the latest date of an ID that a merged sheet has answered
	methods    methodSet // that those have answered
	unrecorded int64     // handedIn, when the era began
	earlier    int64     // the latest of an ID that may have run in an earlier era
	sheets     uint64    // that have been merged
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
}

func barriersOf(keys Keys) (b barriers) {
	load(keys, barriersKey, &b)
	return b
}

func (d *Draft) setBarriers(b *barriers) { d.set(barriersKey, wire.Encode(b)) }

// BeginEra shuts out every sheet that began before this write. If it is an import, their sessions are lost too.
func (d *Draft) BeginEra(latestID int64) {
	b, r := barriersOf(d), &d.Header.Requests
	if b.era = d.Seq(); d.Cause.Method == ImportMethod && !mutant.On("an import keeps the sessions of merged sheets") {
		b.replaced = b.era
	}
	if !mutant.On("an era leaves the IDs of sheets unexpired") {
		b.unrecorded, r.Newest = b.handedIn, max(r.Newest, b.handedIn)
	}
	if d.Cause.Method == ImportMethod { // whose keys have no stamps to go by
		r.Horizon = max(r.Horizon, b.handedIn)
	}
	b.earlier = max(r.Horizon, b.unrecorded, min(r.Newest, latestID)) // a record from further ahead is kept until then
	d.setBarriers(&b)
}

// MayHaveRunOnSheet reports whether a request that has no record may have run in an earlier era, and so must count as expired.
// A sheet brings no record of the writes that it has replaced, and stamps make their repeats harmless only under the code of their first run.
//
// A player can have written only its own key there, under one of the prefixes that the function has had, and that key's stamp is then as high.
func (r *Requests) MayHaveRunOnSheet(keys Keys, id RequestID, method, player string, prefixes iter.Seq[string]) bool {
	date, _ := id.time()
	if !id.Dated() || date > r.Newest {
		return false
	}
	if b := barriersOf(keys); date > b.unrecorded || !slices.Contains(b.methods, method) || r.Taken(keys, id) {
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

// OfThisEra reports whether a UUIDv7 is too new to have run in an earlier era. Only then may it run without a look at the records.
func (id RequestID) OfThisEra(keys Keys) bool {
	date, _ := id.time()
	return date > barriersOf(keys).earlier || mutant.On("an ID from an earlier era runs again")
}

// LetsGivenUpRun reports whether an ID has expired, and its portable write must run all the same if it is given up.
// That may be on a sheet however old it is, and its stamp makes a second run harmless.
func (r *Requests) LetsGivenUpRun(keys Keys, id RequestID) bool {
	return r.expired(id) && !r.Taken(keys, id) && id.OfThisEra(keys) && !mutant.On("a given-up write is settled by its age")
}

// Sheet is a site's writes to one group.
type Sheet struct {
	SheetMark
	FunctionVersion uint64       // that has run them
	Newest          int64        // the latest date of an ID that it has answered
	Methods         methodSet    // that it has answered
	Writes          []SheetWrite // one for each key, in the order that they were taken
}

// Code implements wire.Value.
func (s *Sheet) Code(c *wire.Coder) {
	s.CodeHead(c)
	wire.Slice(c, &s.Writes)
}

// CodeHead codes all but the Writes.
func (s *Sheet) CodeHead(c *wire.Coder) {
	s.SheetMark.Code(c)
	wire.Uint(c, &s.FunctionVersion)
	wire.Int(c, &s.Newest)
	s.Methods.Code(c)
}

// Answer counts one more write, whether or not it has won its key.
func (s *Sheet) Answer(id RequestID, method string) {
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

// TakesWritesOf reports whether a version of the function is the last to have written the state, or may be the first.
func (h *Header) TakesWritesOf(functionVersion uint64) bool {
	return h.FunctionVersion == functionVersion || h.NeverWritten()
}

// Fits reports whether the sheet may be laid over a state. Owner and site ask alike.
// A put that is at or below the floor may be older than a delete which has been forgotten, or newer, and nothing can tell.
func (s *Sheet) Fits(h *Header, keys Keys) bool {
	sameEra := s.Born == h.Born && !h.Deleted && !h.Importing && h.TakesWritesOf(s.FunctionVersion) && s.Seq >= barriersOf(keys).era
	if !sameEra && !mutant.On("a sheet passes a barrier") {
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

func mergedKey(name SheetName) string {
	return mergedKeys + bigEndian(name.Seq) + bigEndian(name.Nonce)
}

// MergedCount says how many of a sheet's writes a state holds.
func MergedCount(keys Keys, name SheetName) uint64 {
	if stored, ok := keys.Get(mergedKey(name)); ok {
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
	b, key := barriersOf(d), mergedKey(s.SheetName)
	if MergedCount(d, s.SheetName) == 0 {
		place := recentKeys + bigEndian(b.sheets%sheetsRemembered)
		if oldest, ok := d.Get(place); ok {
			d.delete(string(oldest))
		}
		d.set(place, []byte(key))
		b.sheets++
	}
	d.set(key, []byte(bigEndian(s.Count)))
	b.handedIn, b.methods = max(b.handedIn, s.Newest), b.methods.with(s.Methods...)
	d.setBarriers(&b)
}

// MergeWrite keeps the higher stamp. It records even a write that has lost, so that a repeat gets its result.
func (d *Draft) MergeWrite(s *Sheet, w *SheetWrite) {
	own, h := stampOf(w.ID, w.Digest), &d.Header
	if last, _ := stampOfKey(d, w.Effect.Key); own.above(last) || last == own && w.Effect.At < endUnder(d, w.Effect.Key, own) || mutant.On("the last merge wins") {
		effects := []function.Effect{w.Effect}
		effects[0].Stamp = own
		d.Apply(effects, 0)
		h.Version, h.FunctionVersion = h.Version+1, s.FunctionVersion
		d.endStep(w.Cause, s.FunctionVersion, effects)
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
			return Lost, mark
		case MergedCount(keys, mark.SheetName) >= mark.Count, shown.Covers(mark):
		case mark.Seq < b.era:
			return Lost, mark
		default:
			standing, missing = Behind, mark
		}
	}
	return standing, missing
}
