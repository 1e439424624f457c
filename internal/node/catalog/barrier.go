package catalog

import (
	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
)

// Each step of a restore begins by changing a setting, and is known by that setting's version: its barrier.
const barrierSetting = "restore"

type restoreStep struct {
	Restore string
	Step    int
}

// Barrier is that of the latest step which this copy knows, or zero.
func (k *Catalog) Barrier() uint64 { return k.versions[settingNames+barrierSetting] }

// overtaken reports whether a change is a restore's, of a step that is over.
func (r root) overtaken(barrier uint64) bool {
	step, _ := r.Get(entryKeys + settingNames + barrierSetting)
	return barrier != 0 && barrier != decodeEntry(step).Version && !mutant.On("root takes a stopped restore's change")
}

const stepIsOver = "that step of a restore is over, or another restore has begun"

// MayLackBarrier reports whether a peer has shown a catalog that is newer than both this copy and a version, and so may have a barrier above it.
func (k *Catalog) MayLackBarrier(above uint64) bool {
	return k.newestShown() > max(k.Links.CatalogVersion, above)
}

// RaiseBarrier begins a step of a restore, unless that or a later one has begun. Only a first step may follow another restore's,
// and only the barrier that it names: so a late request stops no restore that has begun since, and two can't take turns for ever.
// It ends once every node in reach has heard of it, since groups that the restore never sees have only their nodes' word for it.
func (k *Catalog) RaiseBarrier(restore string, step int, after uint64, done func(uint64, *call.Error)) {
	k.Refresh(func(unread *call.Error) {
		var last restoreStep
		stored := k.settings[barrierSetting]
		switch fromJSON(stored, &last); {
		case unread != nil:
			done(0, unread)
		case last.Restore == restore && last.Step >= step:
			barrier := k.Barrier()
			k.spread("", func() { done(barrier, nil) })
		case last.Restore != restore && (step > 1 || k.Barrier() != after):
			done(0, call.Errorf(call.Conflict, "another restore has begun"))
		default:
			k.SwapSetting(barrierSetting, stored, toJSON(restoreStep{restore, step}), func(err *call.Error) {
				if err != nil && err.Code != call.Conflict {
					done(0, err)
				} else {
					k.RaiseBarrier(restore, step, after, done)
				}
			})
		}
	})
}
