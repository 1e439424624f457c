package state

import (
	"encoding/binary"
	"math"

	"tagalong/internal/wire"
)

// A header has no room to spare (core.Replica), so these dates take less than eight bytes.

// A Second is a Unix time, rounded down. Zero is no date.
type Second uint32

// SecondOf takes Unix milliseconds.
func SecondOf(millis int64) Second { return Second(min(max(millis/1000, 1), math.MaxUint32)) }

// UnixMilli gives the second's start.
func (s Second) UnixMilli() int64 { return int64(s) * 1000 }

// An Instant is a time in Unix milliseconds.
type Instant [6]byte

// InstantOf keeps the low 48 bits, which last for thousands of years.
func InstantOf(millis int64) Instant {
	var whole [8]byte
	binary.LittleEndian.PutUint64(whole[:], uint64(millis))
	return Instant(whole[:6])
}

// UnixMilli gives the time back.
func (i Instant) UnixMilli() int64 {
	var whole [8]byte
	copy(whole[2:], i[:])
	return int64(binary.LittleEndian.Uint64(whole[:])) >> 16
}

// Code implements wire.Value.
func (i *Instant) Code(c *wire.Coder) {
	millis := i.UnixMilli()
	if wire.Int(c, &millis); c.Reads() {
		*i = InstantOf(millis)
	}
}
