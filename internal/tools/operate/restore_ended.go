package operate

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
)

// reprieve is how long groups are kept from ending, from the last look until the restore's own hold.
const reprieve = time.Minute

var errEnded = errors.New("it has ended or been deleted since the restore looked, so what the backup holds of it is left out")

// findUnrevived gives the backup's groups that are gone, and that it would take a revival to turn back with their peers.
func (r *restore) findUnrevived(ctx context.Context) (groups []call.Group, owed []Debt, _ error) {
	if r.Revive || r.SkipEnded {
		return nil, nil, nil
	}
	look := r.look()
	ended, listed, err := r.findEnded(ctx, look)
	if err == nil && len(ended.groups) == 0 {
		err = look.holdInBulk(ctx, listed, reprieve, r.probe(ended, reprieve))
	}
	if err != nil {
		return nil, nil, err
	}
	return slices.SortedFunc(maps.Keys(ended.groups), byName), ended.debts, nil
}

// endedGroups are those of the backup that are gone, and have a life span or owe messages.
type endedGroups struct {
	lock   sync.Mutex
	groups map[call.Group]bool
	debts  []Debt
}

// findEnded gives those that the directory shows, and the listed groups that may be next. The asker notes the failures.
func (r *restore) findEnded(ctx context.Context, asker *restore) (ended *endedGroups, listed []call.Group, err error) {
	ended = &endedGroups{groups: map[call.Group]bool{}}
	if ended.debts, err = r.findDebts(ctx); err != nil {
		return nil, nil, err
	}
	for _, debt := range ended.debts {
		ended.groups[debt.From] = true
	}
	listed, unlisted, err := r.findMortal(ctx)
	if err != nil {
		return nil, nil, err
	}
	return ended, listed, asker.each(ctx, unlisted, r.probe(ended, 0))
}

// probe notes a group if it is deleted, and otherwise holds it for a time.
func (r *restore) probe(ended *endedGroups, hold time.Duration) step {
	return func(ctx context.Context, _ *client.Admin, g call.Group) error {
		_, deleted, err := r.export(ctx, g, hold)
		if err == nil && deleted {
			ended.lock.Lock()
			defer ended.lock.Unlock()
			ended.groups[g] = true
		}
		return err
	}
}

// findMortal notes the functions that have ever had a life span in this cluster, and gives the backup's groups of them.
func (r *restore) findMortal(ctx context.Context) (listed, unlisted []call.Group, _ error) {
	functions, err := r.Functions(ctx)
	if err != nil {
		return nil, nil, err
	}
	living := map[call.Group]bool{}
	for _, f := range functions {
		if f.Manifest.Lifespan == 0 || r.mortal[f.Name] || !r.hasFunction(f.Name) {
			continue
		}
		r.mortal[f.Name] = true
		err := r.Groups(ctx, f.Name, func(name string) error {
			living[call.Group{Function: f.Name, Name: name}] = true
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
	}
	for g := range r.backup.groups {
		if living[g] {
			listed = append(listed, g)
		} else if r.mortal[g.Function] {
			unlisted = append(unlisted, g)
		}
	}
	return listed, unlisted, nil
}

// mayEnd reports whether a group's function has had a life span.
func mayEnd(functions []client.Deployment, g call.Group) bool {
	return slices.ContainsFunc(functions, func(d client.Deployment) bool { return d.Name == g.Function && d.Manifest.Lifespan != 0 })
}
