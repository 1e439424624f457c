package state

import (
	"math"

	"tagalong/internal/node/mutant"
)

// Generation rises each time that a restore revives a deleted group, or a lost one is recovered. Each generation is a Paxos group of its own, with its own voters.
// Its configs, rounds and positions are numbered above all those of the one before, so that whatever is left of that loses every comparison.
type Generation uint32

const (
	generationShift = 40
	// firstEnd numbers the first generation's last config, as in the releases that know of no other generation.
	firstEnd = math.MaxUint64
	// revivedSerials lie above those that are drawn for a move.
	revivedSerials = 1 << 29
	maxGeneration  = 1<<(64-generationShift) - 1
)

// SecondBirth is the generation of a minted name that is born elsewhere, while a first voter that may have begun it is silent.
const SecondBirth Generation = 1

// Revival gives the generation that a restore or a recovery begins after this one.
func (g Generation) Revival() Generation { return max(g, SecondBirth) + 1 }

// HasPast reports whether a restore or a recovery began the generation. Only the directory knows which.
func (g Generation) HasPast() bool { return g > SecondBirth }

// Floor lies just below the generation's config numbers, rounds and sequence numbers.
func (g Generation) Floor() uint64 { return uint64(g) << generationShift }

// BirthSerial marks the voters that the generation begins with.
func (g Generation) BirthSerial() uint32 {
	if g == 0 {
		return BirthSerial
	}
	return revivedSerials + uint32(g)
}

// FirstConfig has the generation begin on some replicas' disks.
func (g Generation) FirstConfig(replicas []VoterID) Config {
	var first []VoterID
	for _, replica := range replicas {
		replica.Serial = g.BirthSerial()
		first = append(first, replica)
	}
	return ConfigOf(g.Floor()+1, first)
}

// LastConfig is that of a deleted group. It has no voters.
func (g Generation) LastConfig() Config {
	if g == 0 {
		return Config{Number: firstEnd}
	}
	return Config{Number: (g + 1).Floor() - 1}
}

// Rank orders config numbers, of which any may be a deleted group's.
func Rank(config uint64) uint64 {
	if config == firstEnd {
		return Generation(1).Floor() - 1
	}
	return config
}

// GenerationOf gives the one that a config's number is in.
func GenerationOf(config uint64) Generation { return Generation(Rank(config) >> generationShift) }

// Generation gives the config's.
func (c *Config) Generation() Generation { return GenerationOf(c.Number) }

// First reports whether its generation began with the config.
func (c *Config) First() bool { return c.Number == c.Generation().Floor()+1 }

// Begins gives the generation of a birth voter, and false for any other.
func (s *VoterID) Begins() (Generation, bool) {
	if g := Generation(s.Serial - revivedSerials); g >= 1 && g <= maxGeneration {
		return g, true
	}
	return 0, s.Serial == BirthSerial
}

// NextSeq is that of the next write.
func (h *Header) NextSeq() uint64 {
	return max(h.Position.Seq, mutant.Zero("a revived group counts from one", h.Config.Generation().Floor())) + 1
}
