package catalog

import (
	"slices"

	"encoding/binary"

	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// A change of a function's level begins with a notice in the root, and commits only while that notice stands.
// A node that has seen a notice withdraws it before it lets a group be born, so one that is left behind holds nothing up.
const levelNotices = "level/"

// GiveNotice announces that a function's level may change. Done gets what Deploy and WithdrawNotice need.
func (k *Catalog) GiveNotice(function string, done func(notice []byte, err *call.Error)) {
	notice := binary.LittleEndian.AppendUint64(nil, k.Rand.Uint64())
	k.SetSetting(levelNotices+function, notice, func(err *call.Error) { done(notice, err) })
}

// WithdrawNotice ends a notice, if it still stands. Until the copy shows that, it may be called again.
func (k *Catalog) WithdrawNotice(function string, notice []byte) {
	if !k.withdrawing[string(notice)] {
		k.withdrawing[string(notice)] = true
		k.SwapSetting(levelNotices+function, notice, nil, func(*call.Error) { delete(k.withdrawing, string(notice)) })
	}
}

// noticedSince reports whether a notice stands, or has stood since a version of the catalog.
func (k *Catalog) noticedSince(function string, version uint64) bool {
	return len(k.settings[levelNotices+function]) > 0 || k.versions[settingNames+levelNotices+function] > version
}

// Admit is a shard's last word on the birth of a group at its function's level, which the entry may know wrongly.
// It reports whether the group may be born just now, and corrects the level unless the name fixes it.
func (k *Catalog) Admit(group state.Group, first *directory.Entry) bool {
	d := k.Current(group.Public().Function)
	if d == nil || mutant.On("shard takes the entry's word for a level") {
		return true
	}
	if notice := k.settings[levelNotices+d.Name]; len(notice) > 0 && !mutant.On("birth ignores a notice") {
		k.WithdrawNotice(d.Name, notice)
		return false
	}
	if b, shaped := minted.Parse(group); shaped && state.BornMinted(first.Born) {
		return !k.lapsed(d.Name, b)
	}
	first.Level = d.Manifest.Level
	// The search for unborn groups with a lost seat may be over. The entry asks again, with seats that it then knows to be whole.
	retired := func(seat state.SeatID) bool { return k.Guard.Retired(seat.Node, seat.Incarnation) }
	return !slices.ContainsFunc(first.Config.Seats, retired) || mutant.On("late birth names a lost disk")
}
