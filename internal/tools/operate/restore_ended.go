package operate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
)

const (
	reprieve = time.Minute     // for which a look keeps groups from ending, until their function is closed
	endsTake = 5 * time.Second // to reach the directory, unless a feed is in the way
)

var errEnded = errors.New("it has ended or been deleted since the restore looked, so what the backup holds of it is left out")

// findUnrevived gives the backup's groups that are gone, and that it would take a revival to turn back with their peers.
// If the operator has asked for that, it only makes sure that they can be revived.
func (r *restore) findUnrevived(ctx context.Context, asker *restore, hold time.Duration) (groups []call.Group, owed []Debt, _ error) {
	if r.SkipEnded || asker == r && !r.Overwrite { // which had no groups that could end
		return nil, nil, nil
	}
	functions, err := r.Functions(ctx)
	if err != nil || r.Revive && !slices.ContainsFunc(functions, func(d client.Deployment) bool { return d.Manifest.Feed }) {
		return nil, nil, err
	}
	ended, err := r.findEnded(ctx, asker, hold)
	switch {
	case err != nil:
		return nil, nil, err
	case r.Revive:
		return nil, nil, r.awaitEnds(ctx, ended.groups)
	}
	return slices.SortedFunc(maps.Keys(ended.groups), byName), ended.debts, nil
}

// awaitEnds refuses to revive a group that the directory still lists. That has changes for its feed, and a revival would destroy them.
func (r *restore) awaitEnds(ctx context.Context, ended map[call.Group]bool) error {
	functions := map[string]bool{}
	for g := range ended {
		functions[g.Function] = true
	}
	for _, function := range slices.Sorted(maps.Keys(functions)) {
		for began := time.Now(); ; {
			listed, err := r.living(ctx, function)
			if listed = slices.DeleteFunc(listed, func(g call.Group) bool { return !ended[g] }); err != nil {
				return err
			} else if len(listed) == 0 {
				break
			}
			if time.Since(began) > endsTake || !pause(ctx) {
				return fmt.Errorf("nothing was changed, since %d groups that have ended, such as %q, can't be revived until their feed has taken their last changes: "+
					"see `tagalong feed %s`, and let its readers catch up, or give it more room", len(listed), listed[0], function)
			}
		}
	}
	return nil
}

// endedGroups are those of the backup that are gone, and have a life span or owe messages.
type endedGroups struct {
	lock   sync.Mutex
	groups map[call.Group]bool
	debts  []Debt
}

// findEnded holds those that live for a time, since they may be next. The asker notes the failures.
func (r *restore) findEnded(ctx context.Context, asker *restore, hold time.Duration) (ended *endedGroups, err error) {
	ended = &endedGroups{groups: map[call.Group]bool{}}
	if ended.debts, err = r.findDebts(ctx, asker); err != nil {
		return nil, err
	}
	for _, debt := range ended.debts {
		ended.groups[debt.From] = true
	}
	listed, unlisted, err := r.findMortal(ctx)
	if err != nil {
		return nil, err
	}
	if err := asker.each(ctx, unlisted, r.probe(ended, 0)); err != nil {
		return nil, err
	}
	// The directory hears of an end only later.
	return ended, asker.holdInBulk(ctx, slices.DeleteFunc(listed, r.has), holdFor(hold), r.probe(ended, hold))
}

// probe notes a group if it is deleted, and otherwise holds it for a time.
func (r *restore) probe(ended *endedGroups, hold time.Duration) step {
	return func(ctx context.Context, _ *client.Admin, g call.Group) error {
		_, deleted, err := r.export(ctx, g, hold)
		if deleted { // even if its counts are out of reach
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
	for _, f := range Latest(functions) {
		if !mayEnd(functions, call.Group{Function: f.Name}) || !r.hasFunction(f.Name) {
			continue
		}
		r.mortal[f.Name] = true
		groups, err := r.living(ctx, f.Name)
		if err != nil {
			return nil, nil, err
		}
		for _, g := range groups {
			living[g] = true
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
