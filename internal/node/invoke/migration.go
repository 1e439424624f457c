package invoke

import (
	"fmt"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

func migrationArgument(from, to uint64) []byte {
	return fmt.Appendf(nil, `{"from":%d,"to":%d}`, from, to)
}

// Migration gives the version whose migration a state needs before its function's current code may run on it, or nil.
func (iv *Invoker) Migration(group state.Group, header *state.Header) *function.Deployment {
	current := iv.Catalog.Current(group.Public().Function)
	if current == nil || current.Version < header.FunctionVersion {
		return nil
	}
	return iv.migrationTo(current, header)
}

func (iv *Invoker) migrationTo(current *function.Deployment, header *state.Header) *function.Deployment {
	switch {
	case !writtenByOther(header, current.Version):
		return nil
	case current.Migrates():
		return current
	// The group was called in time, so a deploy that drops the migration mustn't make it miss that.
	case header.Postponed && !mutant.On("postponed migration is dropped"):
		return missedMigration(iv.Catalog.Versions(current.Name), header.FunctionVersion)
	}
	return nil
}

// missedMigration gives the last of some versions that has a migration, if that came after the one which wrote a state.
// A rollback to the writer's code reads the state as it is.
func missedMigration(versions []function.Deployment, wrote uint64) *function.Deployment {
	for v := uint64(len(versions)); v > wrote; v-- {
		if d := &versions[v-1]; d.Migrates() {
			return d
		} else if wrote > 0 && d.Code == versions[wrote-1].Code {
			break
		}
	}
	return nil
}

// migratesSince reports whether a version between a state's and the current one has a migration.
func (iv *Invoker) migratesSince(header *state.Header, current *function.Deployment) bool {
	return writtenByOther(header, current.Version) && !mutant.On("copy overlooks a dropped migration") &&
		missedMigration(iv.Catalog.Versions(current.Name), header.FunctionVersion) != nil
}

// Readers gives a function's versions, up to the last that can read a state without a migration.
func (iv *Invoker) Readers(name string, header *state.Header) []function.Deployment {
	versions := iv.Catalog.Versions(name)
	for missed := missedMigration(versions, header.FunctionVersion); missed != nil; missed = missedMigration(versions, header.FunctionVersion) {
		versions = versions[:missed.Version-1]
	}
	return versions
}

// Revert binds a job to the latest code that can read a state without a migration. If it can't, it gives the answer.
// The caller must pass that version's rules too, so that a rule which either has narrowed holds.
func (iv *Invoker) Revert(c *route.Call, job *Job, header *state.Header) *route.Answer {
	versions := iv.Readers(job.Group.Function, header)
	var d *function.Deployment
	if len(versions) > 0 {
		d = &versions[len(versions)-1]
	}
	if method, err := Check(d, job.Group, job.Method, job.Caller); err != nil || method.Write != job.Write {
		return route.NotNow(call.NoQuorum, "this call needs version %d of %q, and the migration of %q waits for one of its sites; `tagalong status` names it",
			job.Deployed, job.Group.Function, job.Group)
	}
	if refusal := iv.load(d); refusal != nil {
		return refusal
	}
	job.Code, job.Version, job.Outdated, job.Doubtful = d.Code, d.Version, false, false
	if !mutant.On("old code goes by the new code's order of maps") {
		job.seedHashing(c, header)
	}
	return nil
}
