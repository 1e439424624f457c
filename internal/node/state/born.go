package state

import (
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"
)

// NewBorn draws a group's Born, which is even and never zero. Its top bits come from the name,
// so that another group's session token isn't taken for one whose group is lost.
func NewBorn(group Group, random *rand.Rand) uint64 {
	return nameMark(group)<<48 | random.Uint64()>>18<<2 | 2
}

// A dated Born is a multiple of eight, and has a version of the catalog above that.
const dateBits, dateShift = 22, 3

// Dated has a drawn Born say that its group was born after a version of the catalog.
func Dated(born, catalog uint64) uint64 {
	const low = dateBits + dateShift
	return born>>low<<low | max(min(catalog, 1<<dateBits-1), 1)<<dateShift
}

// BornAfter gives that version, or zero for a Born that isn't dated.
func BornAfter(born uint64) uint64 {
	if born%(1<<dateShift) != 0 {
		return 0
	}
	return born >> dateShift & (1<<dateBits - 1)
}

// BornBefore reports whether a Born was dated by a catalog below a version.
func BornBefore(born, catalog uint64) bool {
	date := BornAfter(born)
	return date != 0 && date < min(catalog, 1<<dateBits-1)
}

func nameMark(group Group) uint64 { return xxhash.Sum64String(string(group)) >> 48 }

// bornAs reports whether a Born may be that of a group of this name. An odd one, from disk format 2, has no mark.
func bornAs(group Group, born uint64) bool {
	return born&1 == 1 || born != 0 && born>>48 == nameMark(group)
}

// MintedBorn gives the Born of a group with a minted name. It is an odd multiple of four, as no other is.
func MintedBorn(group Group, nonce uint64) uint64 { return nameMark(group)<<48 | nonce>>19<<3 | 4 }

// BornMinted reports whether a group was born under a name that its cluster minted.
func BornMinted(born uint64) bool { return born%8 == 4 }
