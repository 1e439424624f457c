package state

import "tagalong/internal/wire"

// Stall is an earlier release's record of a stream whose next writes a migration failed on. Stream zero stands for the group's own migration.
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
