package operate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"tagalong/internal/call"
)

const (
	groupsAtOnce = 64 // requests in flight
	// maxFaultsInARow tells an outage of the cluster from one of some groups.
	maxFaultsInARow = 4 * groupsAtOnce
)

// Failure is a group that a backup or a restore had to leave out.
type Failure struct {
	Group call.Group `json:"group"`
	Cause string     `json:"cause"`
}

// failures lets work on many groups go on past those that fail. It is safe for concurrent use.
type failures struct {
	lock         sync.Mutex
	causes       map[call.Group]string
	faultsInARow int
}

// note takes the outcome of a group's work, and gives an error only if all work should stop.
func (f *failures) note(ctx context.Context, g call.Group, err error) error {
	f.lock.Lock()
	defer f.lock.Unlock()
	if f.faultsInARow++; !transient(err) {
		f.faultsInARow = 0
	}
	if err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	if f.faultsInARow >= maxFaultsInARow {
		return fmt.Errorf("%d groups in a row were out of reach, the last being %q: %w", f.faultsInARow, g, err)
	}
	f.addLocked(g, err)
	return nil
}

// add names a group on which no work was tried.
func (f *failures) add(g call.Group, cause error) {
	f.lock.Lock()
	defer f.lock.Unlock()
	f.addLocked(g, cause)
}

func (f *failures) addLocked(g call.Group, cause error) {
	if f.causes == nil {
		f.causes = map[call.Group]string{}
	}
	f.causes[g] = cmp.Or(f.causes[g], cause.Error())
}

func (f *failures) has(g call.Group) bool {
	f.lock.Lock()
	defer f.lock.Unlock()
	return f.causes[g] != ""
}

func (f *failures) list() (all []Failure) {
	f.lock.Lock()
	defer f.lock.Unlock()
	for g, cause := range f.causes {
		all = append(all, Failure{g, cause})
	}
	slices.SortFunc(all, func(a, b Failure) int { return cmp.Compare(a.Group.String(), b.Group.String()) })
	return all
}
