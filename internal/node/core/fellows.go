package core

import "tagalong/internal/node/state"

// fellows is a filter of the disks that some configs name. It has one bit for each, so it may take one disk for another.
type fellows [1 << 16 / 64]uint64

func fellowBit(disk state.VoterID) (word uint32, bit uint64) {
	n := (uint32(disk.Node)*0x85ebca6b + disk.Incarnation) * 0x9e3779b1 >> 16
	return n / 64, 1 << (n % 64)
}

func (f *fellows) add(config *state.Config) {
	for set := config; set != nil; set = set.Coming {
		for _, voter := range set.Voters {
			f.addDisk(voter)
		}
		if set.Backstop.Node != 0 {
			f.addDisk(set.Backstop)
		}
	}
}

func (f *fellows) addDisk(disk state.VoterID) {
	word, bit := fellowBit(disk)
	f[word] |= bit
}

func (f *fellows) addAll(others *fellows) {
	for word, bits := range others {
		f[word] |= bits
	}
}

// MayShareWith is true of each disk that is named by a voter which this run has stored or searched, since ForgetFellows.
func (t *Table) MayShareWith(disk state.VoterID) bool {
	word, bit := fellowBit(disk)
	return t.fellows[word]&bit != 0
}

// ForgetFellows comes before a Search of all voters, which finds those that are left.
func (t *Table) ForgetFellows() { t.fellows = fellows{} }
