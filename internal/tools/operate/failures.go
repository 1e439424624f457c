package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"tagalong/internal/call"
)

const (
	groupsAtOnce = 64 // requests in flight
	// After maxFaultsInARow the cluster is asked whether it is out, or only some of its groups are.
	maxFaultsInARow = 4 * groupsAtOnce
	// A group that is out takes over a minute to fail. Amid many such, each is given only briefTimeout.
	briefTimeout = 5 * time.Second
)

// Failure is a group that a backup or a restore had to leave out.
type Failure struct {
	Group call.Group `json:"group"`
	Cause string     `json:"cause"`
}

// beyondMending marks a failure that another run would only repeat.
type beyondMending struct{ error }

func (b beyondMending) Unwrap() error { return b.error }

// failures lets work on many groups go on past those that fail. It is safe for concurrent use.
type failures struct {
	cluster      *Cluster
	lock         sync.Mutex
	causes       map[call.Group]string
	mendable     map[call.Group]bool // by another run, to judge by the causes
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
	if f.faultsInARow > 0 && f.faultsInARow%maxFaultsInARow == 0 {
		if _, out := f.cluster.Functions(ctx); out != nil {
			return fmt.Errorf("%d groups in a row were out of reach, the last being %q, and so is the cluster: %w", f.faultsInARow, g, out)
		}
	}
	f.addLocked(g, err)
	return nil
}

// timeout gives the context for reading one more group.
func (f *failures) timeout(ctx context.Context) (context.Context, context.CancelFunc) {
	f.lock.Lock()
	defer f.lock.Unlock()
	if f.faultsInARow >= groupsAtOnce {
		return context.WithTimeout(ctx, briefTimeout)
	}
	return ctx, func() {}
}

// add names a group on which no work was tried.
func (f *failures) add(g call.Group, cause error) {
	f.lock.Lock()
	defer f.lock.Unlock()
	f.addLocked(g, cause)
}

func (f *failures) addLocked(g call.Group, cause error) {
	if f.causes == nil {
		f.causes, f.mendable = map[call.Group]string{}, map[call.Group]bool{}
	}
	f.causes[g] = cmp.Or(f.causes[g], cause.Error())
	if _, lasting := errors.AsType[beyondMending](cause); !lasting {
		f.mendable[g] = true
	}
}

// mayMend names the groups that have had a failure which need not last.
func (f *failures) mayMend() []call.Group {
	f.lock.Lock()
	defer f.lock.Unlock()
	return slices.Collect(maps.Keys(f.mendable))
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
