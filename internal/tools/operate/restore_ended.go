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

// reprieve is how long groups are kept from ending, from the last look until the restore's own hold.
const reprieve = time.Minute

var errEnded = beyondMending{errors.New("it has ended or been deleted, which the restore's first look didn't show, so what the backup holds of it is left out: only a fresh cluster can take it")}

// EndedError names the backup's groups that are gone, and have a life span or owe messages. No name is used twice, so they can't come back.
type EndedError struct {
	Ended []call.Group `json:"ended_groups"`
	Owed  []Debt       `json:"lost_messages,omitempty"`
}

func (e *EndedError) Error() string {
	what := fmt.Sprintf("%d of the backup's groups, such as %q, have ended or been deleted since", len(e.Ended), e.Ended[0])
	if len(e.Owed) > 0 {
		what += fmt.Sprintf(", and the restore would undo messages that they can't send again, such as from %q to %q", e.Owed[0].From, e.Owed[0].To)
	}
	return what + ". This cluster can't bring them back, so nothing was changed. " +
		"Restore into a fresh cluster, or give --skip-ended to restore the rest and lose what they held at the backup. --json names them all"
}

// askAboutEnded refuses a restore that would turn back a group's peers, and lose what the group held for them.
func (r *restore) askAboutEnded(ctx context.Context) error {
	if r.SkipEnded || r.onlyHoldsAreLeft() {
		return nil
	}
	debts, err := r.findDebts(ctx)
	if err != nil {
		return err
	}
	listed, unlisted, err := r.findMortal(ctx)
	if err != nil {
		return err
	}
	var lock sync.Mutex
	ended := map[call.Group]bool{}
	for _, debt := range debts {
		ended[debt.From] = true
	}
	probe := func(hold time.Duration) step {
		return func(ctx context.Context, _ *client.Admin, g call.Group) error {
			_, deleted, err := r.export(ctx, g, hold)
			if err == nil && deleted {
				lock.Lock()
				defer lock.Unlock()
				ended[g] = true
			}
			return err
		}
	}
	look := r.look()
	if err = look.each(ctx, unlisted, probe(0)); err == nil && len(ended) == 0 {
		err = look.holdInBulk(ctx, listed, reprieve, probe(reprieve))
	}
	if err != nil || len(ended) == 0 {
		return err
	}
	return &EndedError{slices.SortedFunc(maps.Keys(ended), byName), debts}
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
func (c *contents) mayEnd(g call.Group) bool {
	return slices.ContainsFunc(c.Functions, func(d client.Deployment) bool { return d.Name == g.Function && d.Manifest.Lifespan != 0 })
}
