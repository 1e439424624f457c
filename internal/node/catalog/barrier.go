package catalog

import "tagalong/internal/call"

// Each step of a restore begins by changing a setting, and is known by that setting's version: its barrier.
const barrierSetting = "restore"

type restoreStep struct {
	Restore string
	Step    int
}

// Barrier is that of the latest step which this copy knows, or zero.
func (k *Catalog) Barrier() uint64 { return k.versions[settingNames+barrierSetting] }

// RaiseBarrier begins a step of a restore, unless that or a later one has begun. Only a first step may follow another restore's.
func (k *Catalog) RaiseBarrier(restore string, step int, done func(uint64, *call.Error)) {
	k.Refresh(func(unread *call.Error) {
		var last restoreStep
		stored := k.settings[barrierSetting]
		switch fromJSON(stored, &last); {
		case unread != nil:
			done(0, unread)
		case last.Restore == restore && last.Step >= step:
			done(k.Barrier(), nil)
		case last.Restore != restore && step > 1:
			done(0, call.Errorf(call.Conflict, "another restore has begun"))
		default:
			k.SwapSetting(barrierSetting, stored, toJSON(restoreStep{restore, step}), func(err *call.Error) {
				if err != nil && err.Code != call.Conflict {
					done(0, err)
				} else {
					k.RaiseBarrier(restore, step, done)
				}
			})
		}
	})
}
