package state

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// MaxRecords is the count past which a group takes only IDs that it can forget, up to as many again.
const MaxRecords = 4_000_000

// longID is the length past which the rest of an ID is stored as a digest.
const longID = 256

// RequestID is the key of a request's record.
type RequestID string

// ParseRequestID tells a UUIDv7, which can be forgotten in time, from any other string.
func ParseRequestID(text string) RequestID {
	if len(text) == 36 {
		if id, err := uuid.Parse(text); err == nil && id.Version() == 7 && id.Variant() == uuid.RFC4122 {
			return RequestID(timedKeys + string(id[:]))
		}
	}
	if len(text) > longID {
		digest := sha256.Sum256([]byte(text))
		text = text[:longID] + string(digest[:])
	}
	return RequestID(namedKeys + text)
}

// NewRequestID mints a time-ordered ID. Where a UUIDv7 has its version, it has zero.
func NewRequestID(now int64, random *rand.Rand) RequestID {
	return RequestID(timedKeys + bigEndian(uint64(now)<<16|random.Uint64()>>52) + bigEndian(random.Uint64()))
}

// Minted reports whether a node made the ID up for a call that had none.
func (id RequestID) Minted() bool {
	_, timed := id.time()
	return timed && id[7]>>4 == 0
}

// Text undoes ParseRequestID, but for the end of a long ID. It is empty for one that no client has made.
func (id RequestID) Text() string {
	if _, timed := id.time(); timed && !id.Minted() {
		return uuid.UUID([]byte(id[1:])).String()
	}
	if text, named := strings.CutPrefix(string(id), namedKeys); named && !RequestID(text).Minted() {
		return text[:min(len(text), longID)]
	}
	return ""
}

// Timeless gives an ID that never expires, in place of one that a slow clock has minted.
func (id RequestID) Timeless() RequestID { return RequestID(namedKeys) + id }

// beside gives the key of the record of a causal call whose ID another call had taken. It is forgotten in time as the ID is.
func (id RequestID) beside(digest uint64, player string) RequestID {
	hash := RequestID(bigEndian(xxhash.Sum64String(string(id) + bigEndian(digest) + player)))
	if _, timed := id.time(); timed {
		return id[:7] + "\x90\x00" + hash // where a UUIDv7 has its version, it has 9
	}
	return id + "\x01" + hash
}

// Code implements wire.Value. A call that no client made has no ID.
func (id *RequestID) Code(c *wire.Coder) {
	wire.View(c, id)
	c.Require(func() bool { return *id == "" || id.valid() })
}

func (id RequestID) valid() bool {
	_, timed := id.time()
	return timed || strings.HasPrefix(string(id), namedKeys)
}

func (id RequestID) time() (millis int64, timed bool) {
	if len(id) != 17 || id[0] != timedKeys[0] {
		return 0, false
	}
	for i := 1; i <= 6; i++ {
		millis = millis<<8 | int64(id[i])
	}
	return millis, true
}

// Requests sums up a group's request records.
type Requests struct {
	Count  int32
	Blocks uint32 // of recordBlock bytes, that large records take. Header codes it
	// Age is a lower bound on the group's lifetime, added up from its owners' monotonic clocks.
	Age            int64
	Oldest, Newest int64 // bounds on the times of recorded IDs
	Horizon        int64 // an unknown ID of this time or earlier may have been forgotten
	MintedHorizon  int64 // the same for minted IDs, so that a node's wrong clock can't expire its clients' IDs. Header codes it
	ForgetAt       int64 // the Age before which nothing can be forgotten
}

// Code implements wire.Value.
func (r *Requests) Code(c *wire.Coder) {
	count := int64(r.Count)
	if wire.Int(c, &count); c.Reads() {
		r.Count = int32(count)
	}
	wire.Int(c, &r.Age)
	wire.Int(c, &r.Oldest)
	wire.Int(c, &r.Newest)
	wire.Int(c, &r.Horizon)
	wire.Int(c, &r.ForgetAt)
}

const (
	recordBytes = 100 // about, unless its result is large
	recordBlock = 256
)

// resize follows a change in the size of a record. Those that earlier releases stored were never counted.
func (r *Requests) resize(from, to int) {
	r.Blocks += uint32(to/recordBlock) - min(r.Blocks, uint32(from/recordBlock))
}

// bytes is about what the records take.
func (r *Requests) bytes() int64 {
	return recordBytes*int64(r.Count) + recordBlock*int64(r.Blocks)
}

func (r *Requests) horizonOf(id RequestID) *int64 {
	if id.Minted() {
		return &r.MintedHorizon
	}
	return &r.Horizon
}

// expired reports whether an ID may have had a record that has been forgotten.
func (r *Requests) expired(id RequestID) bool {
	at, timed := id.time()
	horizon := *r.horizonOf(id)
	return timed && horizon > 0 && at <= horizon
}

// Record is what a write answered, kept so that a repeat gets the same.
type Record struct {
	Age                             int64
	Digest                          uint64
	Player                          string
	Node                            member.ID
	Epoch, Version, FunctionVersion uint64
	Result                          []byte
}

// Code implements wire.Value. An Age is never negative, so by its complement earlier releases said that an origin follows.
func (r *Record) Code(c *wire.Coder) {
	age := max(r.Age, 0) // whatever a peer's header said
	if wire.Int(c, &age); age < 0 {
		skipOrigin(c)
	}
	if c.Reads() {
		r.Age = max(age, ^age)
	}
	wire.Fixed64(c, &r.Digest)
	wire.View(c, &r.Player)
	wire.Fixed32(c, &r.Node)
	wire.Uint(c, &r.Epoch)
	wire.Uint(c, &r.Version)
	wire.Uint(c, &r.FunctionVersion)
	wire.Bytes(c, &r.Result)
}

func (r *Record) isOf(digest uint64, player string) bool {
	return r.Digest == digest && r.Player == player
}

func encodeRecord(record Record) []byte {
	const usualBytes = 28
	c := wire.Writing(make([]byte, 0, usualBytes+len(record.Player)+len(record.Result)))
	record.Code(&c)
	return c.Written()
}

// decodeRecord gives a record whose Player and Result are part of the value.
func decodeRecord(value []byte) (record Record, ok bool) {
	c := wire.Reading(value)
	record.Code(&c)
	return record, c.ReadAll()
}

// Digest tells apart calls that share an ID.
func Digest(method string, argument []byte) uint64 {
	return xxhash.Sum64String(method)*31 + xxhash.Sum64(argument)
}

// Recorded finds a request's record.
func (d *Draft) Recorded(id RequestID) (*Record, bool) {
	return d.Header.Requests.find(d, id)
}

// precede reports whether an ID is newer than all that are recorded.
func (r *Requests) precede(id RequestID) bool {
	at, timed := id.time()
	return timed && at > r.Newest
}

func (r *Requests) find(keys Keys, id RequestID) (*Record, bool) {
	if r.precede(id) {
		return nil, false
	}
	value, ok := keys.Get(string(id))
	if !ok {
		return nil, false
	}
	record := new(Record)
	wire.MustDecode(bytes.Clone(value), record)
	return record, true
}

// Taken reports whether a write has used a caller's ID, which a read may then not use.
func (r *Requests) Taken(keys Keys, id RequestID) bool {
	if id == "" || id.Minted() {
		return false
	}
	_, taken := r.find(keys, id)
	return taken
}

// Forgot reports whether an ID is too old to tell if it has run.
func (r *Requests) Forgot(keys Keys, id RequestID) bool { return r.expired(id) && !r.Taken(keys, id) }

// Admit decides on a write: it gives the record of a repeat, or an error, or neither if the write may run.
func (r *Requests) Admit(keys Keys, id RequestID, digest uint64, player string) (*Record, *call.Error) {
	if record, ok := r.find(keys, id); ok {
		refused := record.isOf(refusedDigest(digest), player)
		if !record.isOf(digest, player) {
			record, ok = r.find(keys, id.beside(digest, player))
		}
		if !ok && refused {
			return nil, call.Errorf(call.FunctionError, "a cut-off site took this write, but the function has refused it on the group's true state, or an operator has discarded it")
		}
		if !ok {
			return nil, call.Errorf(call.Conflict, "this request ID was used with another method, argument or caller")
		}
		if record.undoneBy(LastImport(keys), id) {
			return nil, &call.Error{Code: call.RequestExpired, MaybeApplied: true, Detail: "this request was applied, and an import has since undone it: use a new ID to apply it again"}
		}
		return record, nil
	}
	switch _, timed := id.time(); {
	case r.expired(id) && !mutant.On("forgotten ID runs again"):
		return nil, &call.Error{
			Code: call.RequestExpired, MaybeApplied: !id.Minted(), // the entry knows the fate of an ID of its own
			Detail: "this request ID is older than the group remembers; it may or may not have been applied before",
		}
	case !timed && r.Count >= MaxRecords:
		return nil, call.Errorf(call.TooLarge, "the group remembers %d request IDs, and takes no more that it could never forget: use a UUIDv7", MaxRecords)
	case r.Count >= 2*MaxRecords:
		return nil, call.Errorf(call.Overloaded, "the group remembers %d request IDs, and none may be forgotten yet", r.Count)
	}
	return nil, nil
}

// Record stores the record of a request that has none.
func (d *Draft) Record(id RequestID, record Record) {
	r := &d.Header.Requests
	record.Age = r.Age
	r.Count++
	if at, timed := id.time(); timed {
		if r.Newest == 0 {
			r.Oldest, r.ForgetAt = at, r.Age+keepUsually
		}
		r.Oldest, r.Newest = min(r.Oldest, at), max(r.Newest, at, 1)
	}
	d.change(Change{Key: string(id), Value: encodeRecord(record)}, nil, false)
	d.unkeepApplied(id, &record)
}

// setRecord is Record for a key that may have one.
func (d *Draft) setRecord(key RequestID, record Record) {
	if old, existed := d.Get(string(key)); existed {
		record.Age = d.Header.Requests.Age
		d.change(Change{Key: string(key), Value: encodeRecord(record)}, old, true)
	} else {
		d.Record(key, record)
	}
}
