package function

import (
	"cmp"
	"slices"

	"tagalong/internal/call"
)

// A hook is the migration that earlier releases had, and that deployed modules keep. It has no place in a list:
// it runs on each group that an earlier version wrote. Beside named migrations it is simply the first of them.

const hookName = "migrate"

// MigrateMethod is a hook's method. A feed shows it for every migration.
const MigrateMethod = "$" + hookName

// HasHook reports whether a version has a hook and no named migration.
func (d *Deployment) HasHook() bool { return len(d.Manifest.Migrations) == 0 && d.declaresHook() }

func (d *Deployment) declaresHook() bool {
	_, has := d.Method(MigrateMethod)
	return has
}

// LastHook is the latest version up to this one that HasHook, or zero. Only Append's versions know it.
func (d *Deployment) LastHook() uint64 { return d.lastHook }

// HadHook names the last hook that a state of this version has had, by the first version with that code. It is zero for none.
func (d *Deployment) HadHook() uint64 { return d.hooks.had }

// A hookRange names each hook by the first version that had its code.
type hookRange struct {
	had   uint64 // the last that a state of this version has had, or zero
	takes uint64 // the code may run on a state whose last hook is no later than this
}

// hooksOf trusts a new hook with every earlier state, since it is told that state's version. Code that comes back takes all that it ever did.
func hooksOf(earlier []Deployment, next *Deployment) (r hookRange) {
	if parent := next.parent(); parent != 0 && parent <= uint64(len(earlier)) {
		r = earlier[parent-1].hooks
	}
	for i := next.rollsBackTo; i != 0 && i < uint64(len(earlier)); i++ {
		if earlier[i].Code == next.Code {
			r.takes = max(r.takes, earlier[i].hooks.takes)
		}
	}
	if next.HasHook() {
		r.had = next.Original()
	}
	// An earlier release rolled back across hooks, and its groups have been served so ever since.
	if !next.Listed || next.declaresHook() && next.rollsBackTo == 0 {
		r.takes = next.Version
	}
	return r
}

// LackedHook gives the hook that a state of some version has had and this code lacks, or zero. Only a restore brings that about.
func (d *Deployment) LackedHook(versions []Deployment, written uint64) uint64 {
	if written == 0 || versions[written-1].hooks.had <= d.hooks.takes {
		return 0
	}
	return versions[written-1].hooks.had
}

// HooksAfter lists the versions that have a hook, after one and up to another.
func HooksAfter(versions []Deployment, after, upTo uint64) (hooks []uint64) {
	for v := after + 1; v <= min(upTo, uint64(len(versions))); v++ {
		if versions[v-1].HasHook() {
			hooks = append(hooks, v)
		}
	}
	return hooks
}

// HookBetween gives a version whose hook the keys of one of two versions may have had, and those of the other haven't, or zero.
func HookBetween(versions []Deployment, a, b uint64) uint64 {
	earlier, later := min(a, b, uint64(len(versions))), min(max(a, b), uint64(len(versions)))
	return cmp.Or(append(HooksAfter(versions, earlier, later), UndoneHook(versions, earlier, later))...)
}

// UndoneHook gives a version whose hook a state of one version has had, and that a rollback up to another has left behind, or zero.
func UndoneHook(versions []Deployment, written, upTo uint64) uint64 {
	if written == 0 || written >= upTo {
		return 0
	}
	hook := versions[written-1].lastHook
	if slices.ContainsFunc(versions[written:upTo], func(d Deployment) bool { return d.Original() < hook }) {
		return hook
	}
	return 0
}

// PostponedHooks lists, in order, the hooks that an earlier release has put off for a state of some version, from a first one on, unless that is zero.
// It leaves out the latest version's, which every state owes, and a later hook may mend.
// A rollback goes on from the version that it repeats, so it undoes the hooks after that one.
func PostponedHooks(versions []Deployment, written, first uint64) (hooks []uint64) {
	latest := uint64(len(versions))
	if first != 0 && first <= latest {
		written = max(written, versions[first-1].Original()-1)
	}
	for v, since := latest, commonAncestor(versions, written); v > since; {
		d := &versions[v-1]
		if v = d.parent(); d.HasHook() {
			v = d.Original() - 1
		}
		if d.HasHook() && d.Version != latest {
			hooks = append(hooks, d.Version)
		}
	}
	slices.Reverse(hooks)
	return hooks
}

// NumberForHooks gives the version that a hook is told a state is of. Code that a restore has brought back keeps its first number,
// since hooks were written against that. An earlier release's rollbacks keep their own, as its nodes tell them.
func NumberForHooks(versions []Deployment, written uint64) uint64 {
	if written == 0 || !versions[written-1].Listed {
		return written
	}
	return versions[written-1].Original()
}

// Original is the first version that had the same code.
func (d *Deployment) Original() uint64 { return cmp.Or(d.rollsBackTo, d.Version) }

func (d *Deployment) parent() uint64 { return cmp.Or(d.rollsBackTo, d.Version-1) }

// commonAncestor gives the last version from which both the latest and another descend. That is the other, unless a rollback lies between them.
func commonAncestor(versions []Deployment, other uint64) uint64 {
	v := uint64(len(versions))
	if other > v {
		return other
	}
	for v != other {
		v, other = versions[max(v, other)-1].parent(), min(v, other)
	}
	return v
}

// ErrMayBeMigrated refuses an archive whose writer is unknown.
var ErrMayBeMigrated = call.Errorf(call.Conflict, "the first release didn't record whether this state had had its function's hook: "+
	"use `tagalong import --hooks current` if it had not or the hook is safe to run twice, and `--hooks none` if it had")

// MayHaveMigrated reports whether the hook of one of a function's versions may have run on a state since the recorded one wrote it.
func MayHaveMigrated(versions []Deployment, recorded uint64) bool {
	if recorded <= uint64(len(versions)) { // or it is another cluster's number
		versions = versions[recorded:]
	}
	return slices.ContainsFunc(versions, func(d Deployment) bool { return d.declaresHook() })
}
