package state

import "tagalong/internal/wire"

// Stall is a stream whose next writes the function's migration fails on. They have been acknowledged, so they are kept,
// and tried again like a failed message until a deploy mends the migration.
type Stall struct {
	StreamPosition // the last that has committed
	Failure
	RetryAt int64
}

// Code implements wire.Value.
func (s *Stall) Code(c *wire.Coder) {
	s.StreamPosition.Code(c)
	s.Failure.Code(c)
	wire.Int(c, &s.RetryAt)
}

func stallKey(stream uint64) string { return stallKeys + bigEndian(stream) }

// Resting gives a stream's stall, if it is too soon to try again under a version.
func Resting(keys Keys, stream, version uint64, now int64) (s Stall, resting bool) {
	stalled := load(keys, stallKey(stream), &s)
	return s, stalled && s.Version == version && now < s.RetryAt && s.RetryAt <= now+s.backoff()
}

// Stall records that a stream's next writes have failed under a version.
func (d *Draft) Stall(stream *Stream, cause string, version uint64, now int64) *Failure {
	var earlier *Failure
	if last := new(Stall); load(d, stallKey(stream.ID), last) {
		earlier = &last.Failure
	} else {
		d.countFailed(1)
	}
	failure := earlier.again(cause, version, now)
	d.set(stallKey(stream.ID), wire.Encode(&Stall{StreamPosition{Stream: stream.ID, At: stream.Position}, *failure, now + failure.backoff()}))
	return failure
}

// endStall follows a stream's coming to a position.
func (d *Draft) endStall(reached StreamPosition) {
	if !d.Header.Failing {
		return
	}
	if s := new(Stall); load(d, stallKey(reached.Stream), s) && s.StreamPosition != reached {
		d.delete(stallKey(reached.Stream))
		d.countFailed(-1)
	}
}
