package core

import (
	"slices"

	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// A disk that has gone back may have no witness left: the group has moved on, and the owner that counted its votes has been removed.
// With a voter that missed the move, it could then go on under the old config. But no voter is given up before the directory holds a
// later config. So a restarted voter that lacks a retired disk's word asks the directory, and takes no part in any config before the one there.
//
// So does a first voter that holds nothing, unless its name was minted during this run and its node isn't draining. Such a name can call it into being for ever.

// vetting is the directory's answer. It lasts for the run, or a voter that is evicted between its messages would never vote.
type vetting struct {
	config uint64
	losses uint64 // of the guard, when it was asked: a witness that is lost later may have seen more
}

// firstAllowedConfig gives the first config that the voter may vote in, given one that it is shown, or false if the directory has yet to say.
func (r *Replica) firstAllowedConfig(shown *state.Config) (first uint64, known bool) {
	if r.needsVetting(shown) {
		return mutant.Zero("vetted voter joins an earlier config", r.table.vetted[r.Group].config), r.vet()
	}
	return 0, true
}

// mayJoin reports whether the voter may vote among a config's witnesses, as far as the directory is concerned.
func (r *Replica) mayJoin(config *state.Config) bool {
	first, known := r.firstAllowedConfig(config)
	return known && config.Number >= first
}

func (r *Replica) needsVetting(shown *state.Config) bool {
	return r.mayBeReborn() || !r.table.Fresh && (r.lacksWitness(shown) || r.table.surveyHasGap(r.Group))
}

func (r *Replica) mayBeReborn() bool {
	return r.Header.Position.Seq == 0 && r.ID.Serial == state.BirthSerial &&
		(r.table.Listener.MintedBeforeThisRun(r.Group) || r.table.Listener.MustList(r.Group)) && !mutant.On("old disk bears a minted name again")
}

// lacksWitness is false of the root, which has no directory. A regional is drained only once no voter of the root names it.
func (r *Replica) lacksWitness(shown *state.Config) bool {
	t, own := r.table, witnesses(&r.Header)
	lost := func(voter state.VoterID) bool { return t.Guard.Lost(voter.Node, voter.Incarnation) }
	names := func(c *state.Config) bool {
		return slices.ContainsFunc(c.Voters, lost) || slices.ContainsFunc(c.Next(), lost)
	}
	lapsed := func(f floor) bool { return t.Retired(f.Holder) }
	return t.Guard.Losses() > 0 && (names(shown) || names(own) || slices.ContainsFunc(t.floors.of[r.Group], lapsed)) &&
		r.Group != directory.Root && !t.enlisted[r.Group] && !mutant.On("retired witness has vouched")
}

// vet reports whether the directory has answered, and otherwise asks it.
func (r *Replica) vet() bool {
	if v, answered := r.table.vetted[r.Group]; answered && v.losses == r.table.Guard.Losses() {
		return true
	}
	r.table.Listener.Vet(r)
	return false
}

// BeginVetting is for Listener.Vet. It gives what to call with the directory's config, which has number one if there is no entry.
func (r *Replica) BeginVetting() (end func(directory state.Config)) {
	losses := r.table.Guard.Losses()
	return func(directory state.Config) {
		r.table.vetted[r.Group] = vetting{directory.Number, losses}
		if directory.Keeps(r.ID) && directory.Number > max(r.MintedUnder, r.Header.Config.Number) {
			r.MintedUnder = directory.Number // so that the voter is woken until it has caught up
			r.save()
		}
	}
}
