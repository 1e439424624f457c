package catalog

import (
	"bytes"

	"tagalong/internal/call"
	"tagalong/internal/function"
)

const swapMethod = "swap"

type swapRequest struct {
	Name      string
	Old, New  []byte
	Restoring uint64 // the barrier of the restore that asks for it, if one does
}

// SwapSetting stores a setting if it still has the old value. After a Conflict, the copy has a later one.
func (k *Catalog) SwapSetting(name string, old, value []byte, done func(*call.Error)) {
	k.SwapSettingUnder(0, name, old, value, done)
}

// SwapSettingUnder is SwapSetting for a step of a restore. It is a Conflict too if that is over.
func (k *Catalog) SwapSettingUnder(barrier uint64, name string, old, value []byte, done func(*call.Error)) {
	k.edit(swapMethod, swapRequest{name, old, value, barrier}, func(_ []byte, err *call.Error) {
		if err != nil && err.Code == call.Conflict {
			k.Refresh(func(*call.Error) { done(err) })
		} else {
			done(err)
		}
	})
}

func (r root) swap(s swapRequest) function.Outcome {
	if r.overtaken(s.Restoring) {
		return refuse(call.Conflict, stepIsOver)
	}
	stored, _ := r.Get(entryKeys + settingNames + s.Name)
	if !bytes.Equal(decodeEntry(stored).Value, s.Old) {
		return refuse(call.Conflict, "the setting %q was changed meanwhile", s.Name)
	}
	return r.put(settingNames+s.Name, s.New)
}
