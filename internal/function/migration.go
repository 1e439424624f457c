package function

import (
	"slices"
	"strings"

	"tagalong/internal/call"
)

// A function's migrations are a list of named steps, which only grows. A state has had some first part of that list,
// and code runs only on a state that has had all of its own. So what a state owes depends on nothing but its count of steps:
// not on who has called it, nor where, nor when. See journal/decisions/deploys/migrations-as-a-list.md.

// MigrationMethod gives the method that runs a step. It is a write, whose argument is {"from": VERSION, "to": VERSION}.
func MigrationMethod(step string) string { return "$" + step }

// IsMigration reports whether a method is a step's or a hook's, or one of Attendance, which no client, message or timer may call.
func IsMigration(method string) bool { return strings.HasPrefix(method, "$") }

// Follows reports whether a list of migrations begins with another.
func Follows(list, earlier []string) bool {
	return len(list) >= len(earlier) && slices.Equal(list[:len(earlier)], earlier)
}

// Migrates reports whether a version has any migration.
func (d *Deployment) Migrates() bool { return len(d.steps()) > 0 }

// AddsMigration reports whether a state of the version before must be migrated for this one.
func (d *Deployment) AddsMigration(before *Deployment) bool {
	return d.HasHook() || len(d.Manifest.Migrations) > len(before.Manifest.Migrations)
}

// Lacks reports whether the states of some version have had a step or a hook that this code lacks.
func (d *Deployment) Lacks(versions []Deployment, written uint64) bool {
	return !Follows(d.Manifest.Migrations, versions[written-1].Manifest.Migrations) || d.LackedHook(versions, written) != 0
}

// CheckNext refuses a function's next version unless it can take every state that the current one takes.
// If no version has ever declared a hook, the current one may stand for all.
func CheckNext(versions []Deployment, next Deployment) *call.Error {
	if len(versions) == 0 {
		return nil
	}
	current := &versions[len(versions)-1]
	next.Version, next.Listed = current.Version+1, true
	next.placeAfter(versions)
	if err := checkSteps(current, &next, next.rollsBackTo != 0 && next.rollsBackTo < current.Original()); err != nil {
		return err
	}
	for written := range uint64(len(versions)) {
		if hook := next.LackedHook(versions, written+1); hook != 0 && current.LackedHook(versions, written+1) == 0 {
			return call.Errorf(call.Conflict, "the groups of %q may have had the Migrate hook of version %d, and this code is from before that: "+
				"if it can read what that hook wrote, deploy it as new code, with any small change", current.Name, hook)
		}
	}
	return nil
}

// checkSteps goes by the two lists. RollsBack says that the next code was first deployed before the current code was. After a restore, code that comes back may be the newer.
func checkSteps(current, next *Deployment, rollsBack bool) *call.Error {
	had, has := current.steps(), next.steps()
	switch {
	case current.HasHook() && (!Follows(has, had) || next.HasHook() && rollsBack):
		return call.Errorf(call.Conflict, "version %d of %q has a Migrate hook, which may have changed its groups, so it can't be rolled back, and later versions must keep the hook: "+
			"to withdraw it, deploy it with an empty body. Once you declare a named migration too, the hook runs for the last time", current.Version, current.Name)
	case !Follows(has, had) || next.HasHook() && len(current.Manifest.Migrations) > 0:
		return call.Errorf(call.Conflict, "the groups of %q may have had the migrations %q, and this code has %q: its list must begin with all of those, in a rollback too. "+
			"To withdraw a step, empty its body, and add another that repairs what it did", current.Name, had, next.Manifest.Migrations)
	}
	return nil
}

// steps lists what a later version must keep.
func (d *Deployment) steps() []string {
	if d.HasHook() {
		return []string{hookName}
	}
	return d.Manifest.Migrations
}
