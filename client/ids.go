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
	// awaitTime is how long a write waits for its entry to tell the time, when its key's stamp is far ahead.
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
type risingIDs struct {
	last  tick
	stamp tick // above the highest that a node has named. While the cluster's time lags, that may be far ahead of it
}

// outOfReach reports whether a date is too far ahead for an ID, unless this clock is behind.
func outOfReach(t, now tick) bool {
	return t > now+tick((maxIDLead+clockJitter).Milliseconds())<<counterBits
}

func (r *risingIDs) next(now time.Time) string {
	least := max(tickAt(now), r.stamp)
	if outOfReach(r.last, least) { // from a clock that has since been put right
		r.last = 0
	}
	r.last = max(r.last+1, least)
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
func (r *risingIDs) passStamp(unixMs int64) { r.stamp = max(r.stamp, tickAt(time.UnixMilli(unixMs+1))) }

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

// dropsStamp takes in that a request is bad. If that may be for an ID far ahead, it reports whether the call can go on under another.
func (op *operation) dropsStamp() bool {
	made, _ := schema.TimeOfID(op.request.ID)
	if op.mintedAt == 0 || !outOfReach(tickAt(made), tickAt(op.client.pool.web.clock.now())) {
		return false
	}
	if op.group.ids.stamp = 0; op.doubtful() || op.request.Once {
		return false
	}
	op.mintID()
	return true
}

// tryAboveStamp follows outbids. If the stamp is far ahead, the client's clock may be behind, so it first asks for the time.
func (op *operation) tryAboveStamp(entry *link, stampMs int64) {
	if op.raise || !outOfReach(tickAt(time.UnixMilli(stampMs+1)), tickAt(op.client.pool.web.clock.now())) {
		op.try()
		return
	}
	entry.askTime()
	op.retryDue = true
	op.wakeIn(awaitTime)
}
