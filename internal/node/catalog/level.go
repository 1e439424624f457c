package catalog

import (
	"encoding/binary"

	"tagalong/internal/call"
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
	k.withdraw(levelNotices+function, notice)
}

func (k *Catalog) withdraw(setting string, notice []byte) {
	if !k.withdrawing[string(notice)] {
		k.withdrawing[string(notice)] = true
		k.SwapSetting(setting, notice, nil, func(*call.Error) { delete(k.withdrawing, string(notice)) })
	}
}

// noticedSince reports whether a notice stands, or has stood since a version of the catalog.
func (k *Catalog) noticedSince(function string, version uint64) bool {
	return len(k.settings[levelNotices+function]) > 0 || k.versions[settingNames+levelNotices+function] > version
}
