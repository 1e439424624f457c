// Package keyspace divides a node's disk among the packages that use it.
// Each cluster version only adds to the layout of the one before, whose records it reads as they are.
package keyspace

import (
	"encoding/binary"

	"tagalong/internal/env"
	"tagalong/internal/wire"
)

// Space is the first byte of a key.
type Space byte

// The spaces, and what follows the first byte.
const (
	Attended          Space = 'a' // group: its owner, if it has seats
	Birth             Space = env.BirthKey
	Copy              Space = 'c'           // group
	Data              Space = env.SlotSpace // slot, key
	Effect            Space = 'e'           // group, stream, position
	Floors            Space = 'f'           // group
	Voter             Space = 'g'           // group
	SeenCounts        Space = 'h'           // peer
	Identity          Space = 'i'
	Sheet             Space = 'j' // a write's number or zero, group
	Catalog           Space = 'k' // name
	UnconfirmedWrites Space = 'l' // peer, batch
	OwnWrites         Space = 'm'
	Census            Space = 'n'
	Release           Space = env.ReleaseSpace // peer, group
	Clock             Space = 'o'
	ShortcutWrites    Space = 'p' // group
	Run               Space = 'r' // run
	ShutdownRecord    Space = 's'
	Tombstone         Space = 't'               // group
	Failing           Space = 'u'               // group: how many failed messages and timers it has, if this node owns it
	Witness           Space = 'v'               // peer
	Wake              Space = env.ScheduleSpace // time, group
	UncleanStarts     Space = 'x'
	Debt              Space = 'y' // peer's disk and a rank, group
	Partial           Space = 'z' // slot
)

// Key gives the space's key for a name.
func (s Space) Key(name string) []byte { return s.AppendKey(make([]byte, 0, 1+len(name)), name) }

// AppendKey is Key after buf.
func (s Space) AppendKey(buf []byte, name string) []byte {
	return append(append(buf, byte(s)), name...)
}

// Numbered gives a key that sorts by n, then by name.
func (s Space) Numbered(n uint64, name string) []byte {
	return s.AppendNumbered(make([]byte, 0, 9+len(name)), n, name)
}

// AppendNumbered is Numbered after buf.
func (s Space) AppendNumbered(buf []byte, n uint64, name string) []byte {
	return append(binary.BigEndian.AppendUint64(append(buf, byte(s)), n), name...)
}

// Split takes a Numbered key apart.
func Split(key []byte) (n uint64, name []byte) { return binary.BigEndian.Uint64(key[1:]), key[9:] }

// GroupOf gives the group that a key is named for, if it is for one. Only that group's lane may use it.
func GroupOf(key []byte) (group []byte, named bool) {
	switch Space(key[0]) {
	case Attended, Copy, Floors, Voter, ShortcutWrites, Tombstone, Failing:
		return key[1:], true
	case Debt, Release, Wake, Sheet:
		_, group = Split(key)
		return group, true
	case Effect:
		c := wire.Reading(key[1:])
		wire.Bytes(&c, &group)
		return group, true
	default:
		return nil, false
	}
}

// Start is the lowest key of the space.
func (s Space) Start() []byte { return []byte{byte(s)} }

// End is the lowest key past the space.
func (s Space) End() []byte { return []byte{byte(s) + 1} }

// EndOfNumbers is past any key that is numbered by a time or a peer. Unlike End, it is among the keys that a disk caches.
func (s Space) EndOfNumbers() []byte { return s.Numbered(1<<62, "") }
