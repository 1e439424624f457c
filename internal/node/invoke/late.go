package invoke

import (
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// Crosses reports whether a migration may lie between a site's write and a state, so that its effects don't fit there as they are.
// Only the data of earlier releases holds such writes, since those migrated a group beside its open streams.
func (iv *Invoker) Crosses(group state.Group, header *state.Header, keys state.Keys, w *state.Write) bool {
	ran := w.Record.FunctionVersion
	if !writtenByOther(header, ran) || mutant.On("old code's write merges as it is") {
		return false
	}
	versions := iv.Catalog.Versions(group.Public().Function)
	return uint64(len(versions)) < max(ran, header.FunctionVersion, 1) || translator(versions, header, keys, ran) != nil
}

// translator gives the version whose migration takes an earlier one's writes to a state, or nil if they need none.
func translator(versions []function.Deployment, header *state.Header, keys state.Keys, ran uint64) *function.Deployment {
	current, first := &versions[len(versions)-1], state.MigratedTo(keys, ran)
	if first == 0 && !versions[max(ran, header.FunctionVersion, 1)-1].Migrates() {
		return nil // the group has had no migration since
	}
	if current.Migrates() {
		return current
	}
	// The current code has dropped its migration. Unless it is a rollback to the writer's, it reads what the last one left.
	if first == 0 || ran > 0 && versions[ran-1].Code == current.Code || mutant.On("only the current code translates") {
		return nil
	}
	for v := header.FunctionVersion; v >= first; v-- {
		if versions[v-1].Migrates() {
			return &versions[v-1]
		}
	}
	return nil
}

// PrepareLate is Prepare for the migration of a write that Crosses.
func (iv *Invoker) PrepareLate(group state.Group, header *state.Header, keys state.Keys, w *state.Write) (*Job, *route.Answer) {
	if doubt := iv.Health.TimeDoubt(); doubt != "" {
		return nil, iv.Untimely(doubt)
	}
	ran := w.Record.FunctionVersion
	job, refusal := iv.Prepare(&route.Call{Group: group, Op: route.Migrate, FunctionVersion: ran}, header)
	if refusal != nil {
		return nil, refusal
	}
	var d *function.Deployment
	if versions := iv.Catalog.Versions(job.Group.Function); uint64(len(versions)) >= max(ran, header.FunctionVersion, 1) {
		d = translator(versions, header, keys, ran)
	}
	if d == nil { // as of a system group, which has no versions
		return nil, route.Refusal(call.BadRequest, "no migration of %q takes a write of version %d", job.Group.Function, ran)
	}
	if refusal := iv.load(d); refusal != nil {
		return nil, refusal
	}
	job.Code, job.Version, job.Argument = d.Code, d.Version, migrationArgument(ran, d.Version)
	return job, nil
}

// Translate runs a migration's job on both of a Late's states, beside the node. The runs share their time and their chance,
// so that they differ only by the writes.
func (iv *Invoker) Translate(job *Job, late *state.Late, done func(before, after *function.Outcome, err *call.Error)) {
	job.Now, job.Seed = iv.Health.Time(), iv.Rand.Uint64()
	run := func(keys state.Keys, then func(function.Outcome)) {
		iv.Runs++
		job.State = state.Values{Keys: keys, Now: job.Now.UnixMilli()}
		iv.Runner.Run(&job.Invocation, then)
	}
	run(late.Before, func(before function.Outcome) {
		// A migration need not expect a group with no values, and has nothing to do there.
		if before.Err != nil && (before.Err.Code != call.FunctionError || !late.OfNothing()) {
			done(nil, nil, before.Err)
			return
		}
		run(late.After, func(after function.Outcome) { done(&before, &after, after.Err) })
	})
}
