package catalog

import (
	"maps"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

// Each step of a restore begins by changing a setting, and is known by that setting's version: its barrier.
const barrierSetting = "restore"

type restoreStep struct {
	Restore string
	Step    int
	Closed  []string `json:",omitempty"` // functions, sorted
	// Since has the time at which each function was last closed or reopened, in Unix milliseconds. It is empty before version.Fifth.
	Since map[string]int64 `json:",omitempty"`
}

// nextStep gives the step that follows. What one restore has closed stays so under the next.
func (k *Catalog) nextStep(asked service.RestoreStep) restoreStep {
	last, next := &k.restoreStep, restoreStep{Restore: asked.Restore, Step: asked.Step, Since: map[string]int64{}}
	if !asked.Reopen {
		next.Closed = slices.Compact(slices.Sorted(slices.Values(slices.Concat(last.Closed, asked.Close))))
	}
	maps.Copy(next.Since, last.Since)
	for _, name := range slices.Concat(last.Closed, next.Closed) {
		if slices.Contains(last.Closed, name) != slices.Contains(next.Closed, name) && k.Version() >= version.Fifth {
			next.Since[name] = k.Time.Now().UnixMilli()
		}
	}
	return next
}

func (k *Catalog) addRestoreStep(e entry) {
	if e.Name == settingNames+barrierSetting {
		k.restoreStep = restoreStep{}
		fromJSON(e.Value, &k.restoreStep)
	}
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
func (k *Catalog) RaiseBarrier(asked service.RestoreStep, done func(uint64, *call.Error)) {
	k.Refresh(func(unread *call.Error) {
		switch last := k.restoreStep; {
		case unread != nil:
			done(0, unread)
		case last.Restore == asked.Restore && last.Step >= asked.Step:
			barrier := k.Barrier()
			k.spread("", func() { done(barrier, nil) })
		case last.Restore != asked.Restore && (asked.Step > 1 || k.Barrier() != asked.After):
			done(0, call.Errorf(call.Conflict, "another restore has begun"))
		default:
			k.SwapSetting(barrierSetting, k.settings[barrierSetting], toJSON(k.nextStep(asked)), func(err *call.Error) {
				if err != nil && err.Code != call.Conflict {
					done(0, err)
				} else {
					k.RaiseBarrier(asked, done)
				}
			})
		}
	})
}
