package client

import (
	"encoding/binary"
	"time"

	"github.com/google/uuid"

	"tagalong/internal/api/schema"
)

const (
	// maxIDLead is how far ahead of its time a node takes an ID.
	maxIDLead = 10 * time.Second
	// counterBits follow a UUIDv7's milliseconds and its version.
	counterBits = 12
	// awaitTime is how long a write waits for its entry to tell the time, when no ID could pass its key's stamp.
	awaitTime = 100 * time.Millisecond
)

// A tick orders UUIDv7s. It is their Unix milliseconds, and then their counter.
type tick uint64

func tickAt(t time.Time) tick { return tick(t.UnixMilli()) << counterBits }

// id gives a new UUIDv7 at this tick, which uuid.NewV7 can't be given.
func (t tick) id() string {
	id := uuid.New()
	binary.BigEndian.PutUint64(id[:], uint64(t>>counterBits<<16|0x7000|t&0xfff))
	return id.String()
}

// risingIDs makes a group's request IDs. They must rise, since the ID of a write may be its stamp.
type risingIDs struct{ last tick }

// outOfReach reports whether a date is too far ahead for an ID, unless this clock is behind.
func outOfReach(t tick, now time.Time) bool { return t > tickAt(now.Add(maxIDLead+clockJitter)) }

func (r *risingIDs) next(now time.Time) string {
	if outOfReach(r.last, now) { // from a clock that has since been put right
		r.last = 0
	}
	r.last = max(r.last+1, tickAt(now))
	return r.last.id()
}

// passID has later IDs above one that the program has given, unless no node would take that.
func (r *risingIDs) passID(id string, now time.Time) {
	if made, ok := schema.TimeOfID(id); ok && made.Sub(now) <= maxIDLead {
		bytes := uuid.MustParse(id)
		r.last = max(r.last, tickAt(made)|tick(binary.BigEndian.Uint16(bytes[6:])&0xfff))
	}
}

// passStamp has later IDs dated after a stamp.
func (r *risingIDs) passStamp(unixMs int64) { r.last = max(r.last, tickAt(time.UnixMilli(unixMs+1))) }

func (op *operation) mintID() {
	clock := &op.client.pool.web.clock
	op.mintedAt, op.request.ID = clock.startMs.Load(), op.group.ids.next(clock.now())
}

// outbids takes in that a key has a higher stamp than the call's ID. It reports whether the call can go on under a new one.
// A player gets above the stamp by its ID. Any other caller asks the owner to raise the write, so that players can't drag its IDs ahead.
func (op *operation) outbids(stampMs int64) bool {
	player := op.client.pool.web.tokens.arePlayers()
	if player {
		op.group.ids.passStamp(stampMs)
	}
	if op.reused || op.doubtful() || op.request.Once {
		return false
	}
	op.mintID()
	op.raise = !player
	return true
}

// tryAboveStamp follows outbids. If no ID can pass the stamp, the client's clock may be behind, so it first asks for the time.
func (op *operation) tryAboveStamp(entry *link, stampMs int64) {
	if op.raise || !outOfReach(tickAt(time.UnixMilli(stampMs+1)), op.client.pool.web.clock.now()) {
		op.try()
		return
	}
	entry.askTime()
	op.retryDue = true
	op.wakeIn(awaitTime)
}
