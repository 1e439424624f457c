package operate

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tagalong/client"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/version"
)

const howToAbandon = "reopen them as they stand with `tagalong restore --abandon`"

var errUnclosed = errors.New("it could not be closed to callers, so it is left as it is")

// checkClosable refuses a cluster in which some node may not know how to close a function.
func (r *restore) checkClosable(ctx context.Context) error {
	has, err := r.clusterVersion(ctx)
	if err == nil && has < version.Fourth {
		return fmt.Errorf("a restore needs a cluster at version %d, and this one is at %d, so nothing was changed: run `tagalong upgrade finish` first", version.Fourth, has)
	}
	return err
}

// raiseBarrier gives the context of the next stage, in which every function is closed that the restore may change.
func (r *restore) raiseBarrier(ctx context.Context) (context.Context, error) {
	functions := r.backup.Functions
	if r.Linked == EmptyLinked {
		present, err := r.Functions(schema.WithBarrier(ctx, 0)) // the context may be of a step that is over
		if err != nil {
			return nil, err
		}
		functions = slices.Concat(functions, present)
	}
	var step client.RestoreStep
	for _, f := range Latest(functions) {
		step.Close = append(step.Close, f.Name)
	}
	return r.begin(ctx, step)
}

func (r *restore) reopen(ctx context.Context) (context.Context, error) {
	return r.begin(ctx, client.RestoreStep{Reopen: true})
}

func (r *restore) begin(ctx context.Context, step client.RestoreStep) (context.Context, error) {
	r.barriers++
	step.Restore, step.Step, step.Close = r.name, r.barriers, append([]string{}, step.Close...) // never nil
	return Get(ctx, r.Cluster, func(a *client.Admin) (context.Context, error) { return a.RaiseBarrier(ctx, step) })
}

// closeGroups has every group store the closure, and gives the context of the imports and the deploys before them.
// Players were in until now, so it checks the plan again, and backs out if that no longer stands.
func (r *restore) closeGroups(ctx context.Context) (context.Context, []deployStep, error) {
	stage := schema.Closing
	if leavesAMix(r.progress) {
		stage = schema.Importing
	}
	if err := r.noteProgress(ctx, stage); err != nil {
		return nil, nil, err
	}
	// Other functions' groups too, and before the deploys: their messages may be waiting for the backup's functions.
	next, err := r.holdAll(ctx)
	var deploys []deployStep
	if err == nil {
		deploys, err = r.planDeploys(next, r.Overwrite) // an earlier restore may have deployed too
	}
	if err == nil {
		err = r.askAgain(next)
	}
	if err != nil && stage == schema.Closing && ctx.Err() == nil {
		r.backedOut = r.giveUp(ctx, slices.Collect(maps.Keys(r.held))) == nil
	}
	return next, deploys, err
}

// holdAndLook is a restore's hold of many groups, which notes those that were written late.
func (r *restore) holdAndLook(a *client.Admin, ctx context.Context, items []client.BulkItem) ([]client.BulkItem, error) {
	held, err := a.BulkHold(ctx, items, call.MaxHold)
	r.resultLock.Lock()
	defer r.resultLock.Unlock()
	for _, item := range held {
		if string(item.Archive) == schema.WrittenLate {
			r.result.WrittenLate = append(r.result.WrittenLate, item.Group)
		}
	}
	return held, err
}

// holdOne is that for a group which its batch has failed to hold.
func (r *restore) holdOne(ctx context.Context, a *client.Admin, g call.Group) error {
	late, err := a.Hold(ctx, g.Function, g.Name, call.MaxHold)
	r.resultLock.Lock()
	defer r.resultLock.Unlock()
	if late {
		r.result.WrittenLate = append(r.result.WrittenLate, g)
	} else if client.CodeOf(err) == client.NotFound {
		r.gone[g] = true
	}
	return unlessGone(err)
}

// holdAll holds the messages of every group in the cluster, and gives the context of the next stage.
// A message that left before its sender was held may create another group. One that does so after the last look meets the barrier.
func (r *restore) holdAll(ctx context.Context) (context.Context, error) {
	const maxLooks = 20
	for range maxLooks {
		found, err := r.allGroups(ctx)
		if err != nil {
			return nil, err
		}
		found = slices.DeleteFunc(found, func(g call.Group) bool {
			known := r.held[g]
			r.held[g] = true
			return known
		})
		if len(found) == 0 {
			break
		}
		holder := r.look()
		if err := holder.holdInBulk(ctx, found, r.holdAndLook, r.holdOne); err != nil {
			return nil, err
		}
		for _, f := range holder.list() {
			r.unclosed[f.Group] = true
			r.add(f.Group, fmt.Errorf("%w: %s", errUnclosed, f.Cause))
		}
		if ctx, err = r.raiseBarrier(ctx); err != nil {
			return nil, err
		}
	}
	return ctx, nil // what is still being born is of open functions, and as if it came after the restore
}

// Abandon stops the latest restore, ends its holds and reopens its functions. It leaves every group as it stands,
// and gives how far that restore had come, and the groups whose holds it could not end.
func (c *Cluster) Abandon(ctx context.Context) (was client.RestoreProgress, stillHeld []Failure, err error) {
	r := &restore{Cluster: c, failures: failures{cluster: c}, name: rand.Text(), unlisted: map[string]string{}}
	if err := r.readProgress(ctx); err != nil {
		return was, nil, err
	}
	if len(r.progress.Closed) == 0 {
		return was, nil, errors.New("no restore has closed any function, so there is nothing to abandon")
	}
	if r.regionals, err = r.countRegionals(ctx); err != nil {
		return was, nil, err
	}
	if ctx, err = r.begin(ctx, client.RestoreStep{}); err != nil {
		return was, nil, err
	}
	if err := r.readProgress(ctx); err != nil { // it may have gone on until the barrier
		return was, nil, err
	}
	var held []call.Group
	if was = r.progress; was.Stage != schema.Restored { // or only those that failed are held, and are to be looked at first
		if held, err = r.groupsInReach(ctx); err != nil {
			return was, nil, err
		}
	}
	err = r.giveUp(ctx, held)
	return was, r.list(), err
}

// giveUp ends the holds before it reopens, so that no late import of an earlier step can follow a player's write.
func (r *restore) giveUp(ctx context.Context, held []call.Group) (err error) {
	if ctx, err = r.begin(ctx, client.RestoreStep{}); err != nil {
		return err
	}
	if err := r.holdEach(ctx, held, 0); err != nil {
		return err
	}
	r.progress.Stage, r.progress.Mendable = schema.Restored, false
	if err := r.Do(ctx, func(a *client.Admin) error { return a.NoteRestoreProgress(ctx, r.progress) }); err != nil {
		return err
	}
	_, err = r.reopen(ctx)
	return err
}
