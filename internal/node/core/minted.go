package core

import (
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// A minted name can call its first seats into being for ever, and not only while the directory lists them. A disk that has gone back
// may have lost such a seat's votes and its tombstone, when no witness of them is left. So unless the name was minted during this run,
// a seat that holds nothing asks the directory first, and then takes no part in any config before the one that it found there.

// mayJoin reports whether the seat may vote in a config, as far as its birth is concerned.
func (r *Replica) mayJoin(config uint64) bool {
	switch {
	case r.Header.Stamp.Seq > 0, r.ID.Serial != state.BirthSerial,
		!r.table.Listener.MintedBeforeThisRun(r.Group) || mutant.On("old disk bears a minted name again"):
		return true
	case r.table.vetted[r.Group] == 0:
		r.table.Listener.Vet(r)
		return false
	}
	return config >= mutant.Zero("vetted seat joins an earlier config", r.table.vetted[r.Group])
}

// Vetted answers Listener.Vet with the number of the directory's config, which is one if it has no entry.
// It lasts for the run, or a seat that is evicted between its messages would never vote. Only names older than the run can need it.
func (r *Replica) Vetted(config uint64) { r.table.vetted[r.Group] = config }
