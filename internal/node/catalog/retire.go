package catalog

import (
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/version"
)

// A disk is retired when its node is removed, or joins with another disk. That can't be undone, so the root does either only on a
// judgement: a regional's word that it has counted the groups which need the disk. Two disks may each be spared, but not both.
// So a judgement lapses when any other disk is retired.

// Judge counts the groups that need a disk, and gives its objection or nil.
type Judge func(judged func(*call.Error))

// judgement is part of each request that retires a disk.
type judgement struct {
	Judged uint64 `json:",omitempty"` // the version of the catalog by which the groups were counted
	Disks  uint64 `json:",omitempty"` // one more than had been retired by then. The fifth release neither sends nor reads it
	At     int64  `json:",omitempty"` // in Unix milliseconds. Zero before version.Fifth
}

const overtaken = "other nodes have changed since the groups that need this one were counted, so nothing was changed"

// Overtaken reports whether a disk was kept only because its judgement had lapsed.
func Overtaken(err *call.Error) bool { return err != nil && err.Detail == overtaken }

// Remove gives a node a standing that retires its disk, unless the node has changed from how it was seen.
func (k *Catalog) Remove(seen member.Member, standing member.Standing, judge Judge, done func(*call.Error)) {
	removed := func() bool { return k.Member(seen.ID).Standing == member.Removed }
	k.retire(removed, judge, done, func(j judgement) {
		k.edit(standingMethod, standingRequest{seen.Name, standing, seen.Incarnation, seen.Revision, j}, func(_ []byte, err *call.Error) { done(err) })
	})
}

// Replace lets a node join with a new disk, in place of the one that it has.
func (k *Catalog) Replace(join Join, judge Judge, done func(*call.Error)) {
	replaced := func() bool { return k.Member(member.IDOf(join.Profile.Name)).Incarnation != join.Replaces }
	k.retire(replaced, judge, done, func(j judgement) {
		k.write(joinMethod, joinRequest{join, j}, func(_ []byte, err *call.Error) { done(err) })
	})
}

// retire goes on to ask the root, or else calls done.
func (k *Catalog) retire(needless func() bool, judge Judge, done func(*call.Error), ask func(judgement)) {
	k.readRoot(done, func() {
		if needless() {
			done(nil)
			return
		}
		j := judgement{Judged: k.Links.CatalogVersion, Disks: 1}
		if k.Version() >= version.Fifth {
			j.At = k.Time.Now().UnixMilli()
		}
		for _, m := range k.Members() {
			j.Disks += retiredDisks(&m)
		}
		judge(func(objection *call.Error) {
			if objection != nil {
				done(objection)
			} else {
				k.readRoot(done, func() { ask(j) })
			}
		})
	})
}

func retiredDisks(m *member.Member) uint64 { return uint64(max(m.Incarnation, 1) - 1) }

// retire ends a member's disk, or says why not.
func (r root) retire(m *member.Member, j judgement) (_ function.Outcome, retired bool) {
	switch {
	case m.DiskID == 0:
	case j.Judged == 0 && r.version() >= version.Fourth && !mutant.On("a new disk takes its name unasked"):
		return refuse(call.Conflict, "the groups that need the disk of %q have not been counted", m.Name), false
	case j.Judged != 0 && r.lapsed(j) && !mutant.On("two removals are judged apart"):
		return refuse(call.Conflict, overtaken), false
	}
	if m.Kind == member.Regional && m.DiskID != 0 && m.Vacated != m.Incarnation {
		m.GivenUpAt = j.At
	}
	m.Incarnation, m.DiskID = m.Incarnation+1, 0
	return function.Outcome{}, true
}

func (r root) lapsed(j judgement) bool {
	disks, changed := uint64(1), false
	r.Scan(entryKeys+memberNames, "", func(_, stored []byte) bool {
		var m member.Member
		e := decodeEntry(stored)
		fromJSON(e.Value, &m)
		disks, changed = disks+retiredDisks(&m), changed || e.Version > j.Judged
		return true
	})
	return changed && disks != j.Disks
}
