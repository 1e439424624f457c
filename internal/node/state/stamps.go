package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/version"
)

// In a causal group, each key under its function's LocalKeys has a stamp, and only a write with a higher one changes it.
// So writes may reach a key in any order, and any number of times, and leave it the same everywhere.
//
//   - A portable write is stamped by its request alone, so every node that runs it does exactly the same. Only those may go on a sheet.
//   - Any other runs only at the owner, and is stamped above what it replaces.
//   - A key's stamp never falls. It is stored with the value. Once that is gone, it stays as a tombstone until it is StampLasts old, and is then folded into the group's floor.
//     An absent key with no stamp counts as deleted at the floor. A present one was written before there were stamps, and any stamp beats it.
//
// See journal/decisions/bounded-and-causal/writes-in-a-cut.md.

const (
	// StampLasts, in milliseconds, is also the longest life of a player's portable put. One that is below the floor has therefore ended.
	StampLasts = 15 * 60_000
	// MaxStampLead keeps a false ID from locking a key for long.
	MaxStampLead = 10_000
	// DatesAgree is how far an ID's date may be from the cluster's time, and still be taken for it.
	DatesAgree = 2000
)

// stamp is a UUIDv7 and then a digest, compared as bytes. Its first six are a date.
type stamp [24]byte

func stampOf(id RequestID, digest uint64) (s stamp) {
	copy(s[:], id.UUID())
	binary.BigEndian.PutUint64(s[16:], digest)
	return s
}

func stampAt(millis int64) (s stamp) {
	binary.BigEndian.PutUint64(s[:], uint64(max(millis, 0))<<16)
	return s
}

func (s stamp) date() int64 { return int64(binary.BigEndian.Uint64(s[:]) >> 16) }

// lastsUntil is when the stamp of a key that is gone may be forgotten.
func (s stamp) lastsUntil() int64 {
	return s.date() + mutant.Zero[int64]("a stamp is forgotten early", StampLasts)
}

func (s stamp) above(other stamp) bool { return bytes.Compare(s[:], other[:]) > 0 }

// raisedAbove gives the stamp itself, or else the least that beats another.
func (s stamp) raisedAbove(other stamp) stamp {
	if s.above(other) {
		return s
	}
	for i := len(other) - 1; i >= 0; i-- {
		if other[i]++; other[i] != 0 {
			break
		}
	}
	return other
}

// stampOfKey gives the stamp that a write of a function's key must beat, and whether that is only the floor.
func stampOfKey(keys Keys, key string) (_ stamp, floored bool) {
	stored, present := keys.Get(valueKeys + key)
	if it, _ := decodeItem(stored); it.stamp != (stamp{}) {
		return it.stamp, false
	}
	if tombstone, ok := keys.Get(tombstoneKeys + key); ok {
		return stamp(tombstone), false
	}
	if present {
		return stamp{}, false
	}
	if mutant.On("an absent key has no floor") {
		return stamp{}, false
	}
	return barriersOf(keys).floor, true
}

// A Request is what a write's stamp may depend on.
type Request struct {
	Prefix  string // the LocalKeys of the code that has run it
	ID      RequestID
	Digest  uint64
	Player  string
	Raise   bool
	GivenUp bool
	Ordered bool // so its client dates IDs by the cluster's time, and calls again if one is stale

	// These bear only on when a portable put ends.
	Now  int64 // the cluster's time, or zero if this node doubts it, or the ID agrees with it
	Lags bool  // that is behind right clocks
}

// Dated reports whether the ID is a UUIDv7 that a caller has given.
func (id RequestID) Dated() bool {
	_, timed := id.time()
	return timed && !id.Minted()
}

// UUID gives the bytes of an ID that is Dated.
func (id RequestID) UUID() string { return string(id[len(timedKeys):]) }

// Date is that of the ID, if it is Dated.
func (r *Request) Date() (_ int64, dated bool) {
	date, _ := r.ID.time()
	return date, r.ID.Dated()
}

func (r *Request) covers(e *function.Effect) bool {
	return (e.Op == function.Put || e.Op == function.Delete) && strings.HasPrefix(e.Key, r.Prefix)
}

func (r *Request) isOwn(key string) bool { return r.Player != "" && key[len(r.Prefix):] == r.Player }

// Portable reports whether a run would have been the same on any state, at any time, and may be stamped by its ID.
// It has one effect: a write of several keys could be stale in part, and neither tearing it nor dropping it keeps its client's order.
func (r *Request) Portable(run *function.Outcome) bool {
	date, dated := r.Date()
	if !dated || r.Raise || len(run.Effects) == 0 || !r.covers(&run.Effects[0]) {
		return false
	}
	if len(run.Effects) > 1 && !mutant.On("a write of several keys is portable") {
		return false
	}
	if !run.Blind && !mutant.On("a write that reads is portable") {
		return false
	}
	e := &run.Effects[0]
	if r.Player != "" && !r.isOwn(e.Key) && !mutant.On("a player stamps any key by its ID") {
		return false
	}
	return r.Player == "" || isBrief(e.Op, endFrom(e, date), date)
}

// isBrief reports whether an effect leaves nothing by the time that a stamp of its date can be forgotten.
func isBrief(op function.Op, end, date int64) bool {
	return op == function.Delete || end != 0 && end <= date+StampLasts
}

// endFrom gives a put's end, if its lifetime runs from a date.
func endFrom(put *function.Effect, date int64) int64 {
	if put.N <= 0 || mutant.On("a lifetime runs from the node's clock") {
		return put.At
	}
	return date + min(put.N, endOfTime)
}

// lifeBegins gives the start of a portable put's lifetime. That is its ID's date, unless this may be by another clock than the cluster's.
func (r *Request) lifeBegins(date int64) int64 {
	switch {
	case r.Now == 0:
	case r.Lags && date > r.Now && !mutant.On("a lag stretches a lifetime"):
		return min(date, r.Now+DatesAgree)
	case !r.Ordered && !mutant.On("a slow clock shortens a lifetime"):
		return max(date, r.Now-DatesAgree)
	}
	return date
}

// endUnder gives the end of a key that is present and has a stamp, or zero. Two runs of one put may differ in that, and the earlier stands.
func endUnder(keys Keys, key string, s stamp) int64 {
	stored, _ := keys.Get(valueKeys + key)
	if it, _ := decodeItem(stored); it.stamp == s && !mutant.On("the later end of one put stands") {
		return it.Expires
	}
	return 0
}

// Admit holds a portable run's effect against a state's stamps, and gives it its stamp and its final end. Latest is the highest date that an ID may have now.
// A write that was given up is never stale: it may be on a sheet, so it does now what a merge of that would do later, which may be nothing.
func (r *Request) Admit(keys Keys, effect *function.Effect, latest int64) (wins bool, _ *call.Error) {
	own := stampOf(r.ID, r.Digest)
	if own.date() > latest && !mutant.On("an ID may be far ahead") {
		return false, call.Errorf(call.BadRequest, "the request ID would stamp a key, and is over %d s ahead of the cluster's clock", MaxStampLead/1000)
	}
	// An equal stamp is left of an earlier run, which an import may have undone.
	last, _ := stampOfKey(keys, effect.Key)
	if last.above(own) && !mutant.On("a stale write wins") {
		if r.GivenUp || mutant.On("a stale write just loses") {
			return false, nil
		}
		return false, staleID(effect.Key, last)
	}
	byID, end := endFrom(effect, own.date()), endFrom(effect, r.lifeBegins(own.date()))
	if isBrief(effect.Op, byID, own.date()) {
		end = min(end, own.date()+StampLasts)
	}
	if last == own { // so that no key which has ended comes back
		end = min(end, cmp.Or(endUnder(keys, effect.Key, own), byID))
	}
	effect.At, effect.Stamp = end, own
	return true, nil
}

func staleID(key string, last stamp) *call.Error {
	err := call.Errorf(call.StaleID, "%.100q was last written under a later request ID: call again with an ID that is dated after %d", key, last.date())
	err.StampMs = last.date()
	return err
}

// Stamp gives their stamps to the effects of a run at the owner. It drops that of a given-up write which has lost.
func (r *Request) Stamp(keys Keys, run *function.Outcome, now, latest int64) *call.Error {
	if !r.Portable(run) {
		return r.stampRaised(keys, run.Effects, now, latest)
	}
	wins, err := r.Admit(keys, &run.Effects[0], latest)
	if !wins {
		run.Effects = nil
	}
	return err
}

// stampRaised gives all keys one stamp, so that a sheet's write comes wholly before or wholly after. The exception is a player's own key:
// it goes by the player's IDs alone, so that the player's next write in a cut is sure to beat it.
//
// A server's ordered write must ask to be raised. Otherwise it may have been portable under earlier code, and a site may have called it off with no fence.
func (r *Request) stampRaised(keys Keys, effects []function.Effect, now, latest int64) *call.Error {
	date, dated := r.Date()
	own, raised := stamp{}, stampAt(now)
	if dated = dated && date <= latest; dated {
		own = stampOf(r.ID, r.Digest)
	}
	if dated && r.Player == "" {
		raised = mutant.Zero("a raised write ignores its own ID", own)
	}
	unasked := r.Player == "" && r.Ordered && !r.Raise && !mutant.On("a server's ordered write is raised unasked")
	keepsOwn := func(key string) bool {
		return dated && (unasked || r.isOwn(key) && !mutant.On("a player's own key is raised"))
	}
	for i := range effects {
		e := &effects[i]
		if (e.Op == function.Add || e.Op == function.AddFor) && strings.HasPrefix(e.Key, r.Prefix) {
			return call.Crashf("can't add to %.100q: in a causal group, a key that begins with %q is only put or deleted", e.Key, r.Prefix)
		}
		if !r.covers(e) {
			continue
		}
		last, _ := stampOfKey(keys, e.Key)
		if keepsOwn(e.Key) && last.above(own) {
			return staleID(e.Key, last)
		}
		if !keepsOwn(e.Key) && !mutant.On("a write is not raised") {
			raised = raised.raisedAbove(last)
		}
	}
	for i := range effects {
		if e := &effects[i]; r.covers(e) && keepsOwn(e.Key) {
			e.Stamp = own
		} else if r.covers(e) {
			e.Stamp = raised
		}
	}
	return nil
}

// StampChanges stamps the values that an operator has changed in the draft.
func (d *Draft) StampChanges(prefix string, now int64) {
	var effects []function.Effect
	for _, ch := range d.Changes() {
		key, isValue := ch.ValueKey()
		switch e := EntryOf(ch.Value, !ch.Deleted); {
		case !isValue || !strings.HasPrefix(key, prefix):
		case ch.Deleted:
			effects = append(effects, function.Effect{Op: function.Delete, Key: key})
		default:
			effects = append(effects, function.Effect{Op: function.Put, Key: key, Kind: e.Kind, Value: e.Bytes, At: e.Expires})
		}
	}
	_ = (&Request{Prefix: prefix}).stampRaised(d, effects, now, now) // which refuses only a player, or an add
	for i := range effects {
		d.overwrite(d.open(valueKeys+effects[i].Key), &effects[i], 0)
	}
}

// unstamped copies a key's stored value for an archive.
func unstamped(key, stored []byte) []byte {
	if it, _ := decodeItem(stored); bytes.HasPrefix(key, []byte(valueKeys)) && it.stamp != (stamp{}) {
		it.stamp = stamp{}
		return it.encode()
	}
	return bytes.Clone(stored)
}

func tombstoneOf(valueKey string) string { return tombstoneKeys + valueKey[len(valueKeys):] }

// countedMark follows the stamp in a tombstone that the group's size includes. None is before version.Fifth.
const countedMark = 1

// tombstoneBytes is what a stored one adds to that size, with its entry in the index.
func tombstoneBytes(key string, stored []byte) int64 {
	if len(stored) == len(stamp{}) {
		return 0
	}
	return int64(len(key) + len(stored) + len(dueKeys) + 8 + len(key))
}

// setTombstone keeps the stamp of a value that is gone, if it had one, and gives the bytes that it counts for.
func (d *Draft) setTombstone(valueKey string, s stamp, counts bool) int64 {
	if s == (stamp{}) {
		return 0
	}
	d.dropTombstone(valueKey)
	key, stored := tombstoneOf(valueKey), slices.Clone(s[:])
	if counts && d.Cluster >= version.Fifth && !mutant.On("tombstones take no room") {
		stored = append(stored, countedMark)
	}
	d.change(Change{Key: key, Value: stored}, nil, false)
	d.schedule(s.lastsUntil(), key)
	d.Header.Bytes += tombstoneBytes(key, stored)
	return tombstoneBytes(key, stored)
}

func (d *Draft) dropTombstone(valueKey string) {
	key := tombstoneOf(valueKey)
	if old, ok := d.Get(key); ok {
		until := stamp(old).lastsUntil()
		d.deleteTombstone(key, old)
		d.unschedule(until, key)
	}
}

func (d *Draft) deleteTombstone(key string, stored []byte) {
	d.Header.Bytes -= tombstoneBytes(key, stored)
	d.change(Change{Key: key, Deleted: true}, stored, true)
}

// forgetTombstone takes a key of the index whose time has come.
func (d *Draft) forgetTombstone(key string) {
	stored, ok := d.Get(key)
	if !ok {
		return
	}
	forgotten := stamp(stored)
	d.deleteTombstone(key, stored)
	if b := barriersOf(d); forgotten.above(b.floor) {
		b.floor = forgotten
		d.setBarriers(&b)
	}
}

// FreeTombstones gives the bytes that a write needs no room for: those that its deletes of present keys have left. So a full group can be emptied.
// A write that also puts a local key has none, or it could go on for ever.
func (d *Draft) FreeTombstones(effects []function.Effect) int64 {
	if d.buried == 0 || slices.ContainsFunc(effects, func(e function.Effect) bool { return e.Op == function.Put && e.Stamp != stamp{} }) {
		return 0
	}
	return mutant.Zero("a full group refuses a delete", d.buried)
}

// StampIsFarAhead reports whether a wrong time has left a key's stamp where no ID could beat it.
func StampIsFarAhead(keys Keys, key string, latest int64) bool {
	const farAhead = 60_000
	last, _ := stampOfKey(keys, key)
	return last.date() > latest+farAhead
}

// ForgiveJump takes such stamps from a run's keys, and reports whether there were any.
func (d *Draft) ForgiveJump(r *Request, effects []function.Effect, generation uint64, latest int64) (forgave bool) {
	for i := range effects {
		if !r.covers(&effects[i]) || !StampIsFarAhead(d, effects[i].Key, latest) {
			continue
		}
		old := d.open(valueKeys + effects[i].Key)
		if old.stamp = (stamp{}); old.existed {
			d.save(old, old.item)
		}
		d.dropTombstone(old.key)
		if b := barriersOf(d); b.floor.date() > latest {
			b.floor = stampAt(latest - MaxStampLead - StampLasts)
			d.setBarriers(&b)
		}
		d.takeStampBack(generation, latest)
		forgave = true
	}
	return forgave
}
