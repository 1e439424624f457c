package invoke

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"tagalong/internal/function"
	"tagalong/internal/node/state"
)

// A history is some deploys, and the form of keys that each one's code takes. A migration makes a form of its own, other new code keeps the form before it.
type history struct {
	told     string
	versions []function.Deployment
	forms    []uint64
	before   []uint64 // the form that a migration starts from
}

func (h history) with(told string, d function.Deployment, before, form uint64) history {
	d.Version = uint64(len(h.versions) + 1)
	return history{h.told + told + "; ", function.Append(slices.Clip(h.versions), d), append(slices.Clip(h.forms), form), append(slices.Clip(h.before), before)}
}

func (h history) next() []history {
	n := len(h.versions)
	plain := function.Deployment{Code: function.Code{Module: fmt.Sprint(n + 1)}}
	hooked := plain
	hooked.Manifest.Methods = map[string]function.Method{function.MigrateMethod: {Write: true}}
	all := []history{h.with("none", plain, 0, h.forms[n-1]), h.with("hook", hooked, h.forms[n-1], uint64(n+1))}
	for i, d := range h.versions[:n-1] {
		// Code that has dropped a migration can't follow the rollback of that migration: nothing would bring a new group into its form either.
		if slices.ContainsFunc(h.forms[i:], func(form uint64) bool { return form < cmp.Or(h.before[i], h.forms[i]) }) {
			continue
		}
		all = append(all, h.with(fmt.Sprint("back to ", d.Version), d, h.before[i], h.forms[i]))
	}
	return all
}

// A group is written under the first version, and a site of it is out from then on. It is called under every version, so each migration is postponed.
func TestNoCodeMeetsAnotherFormInAnyHistoryOfFiveDeploys(t *testing.T) {
	var visit func(h history, d *state.Draft)
	visit = func(h history, d *state.Draft) {
		const form = 1
		if next := nextMigration(h.versions, &d.Header, d); next != nil {
			d.Postpone(state.Postponement{Version: next.Version})
		} else {
			d.EndMigration()
		}
		serves := uint64(len(readers(h.versions, &d.Header)))
		if h.forms[serves-1] != form {
			t.Fatalf("%sversion %d serves", h.told, serves)
		}
		h.migrate(t, d.Fork(noKeys{}))
		if next := nextMigration(h.versions, &d.Header, d); next != nil {
			failed := d.Fork(noKeys{})
			failed.FailMigration("it throws once", next.Version, uint64(len(h.versions)), 1)
			h.migrate(t, failed)
		}
		if len(h.versions) > 5 {
			return
		}
		written := d.Fork(noKeys{})
		written.Header.FunctionVersion = serves
		for _, next := range h.next() {
			visit(next, d.Fork(noKeys{}))
			visit(next, written.Fork(noKeys{}))
		}
	}
	visit(history{}.with("first", function.Deployment{}, 0, 1), state.NewDraft(state.Header{Version: 1, FunctionVersion: 1}, noKeys{}))
}

// migrate runs all that a group of the first form owes, now that its site is back.
func (h history) migrate(t *testing.T, d *state.Draft) {
	form := uint64(1)
	for next := nextMigration(h.versions, &d.Header, d); next != nil; next = nextMigration(h.versions, &d.Header, d) {
		if h.before[next.Version-1] != form {
			t.Fatalf("%sthe migration of version %d meets form %d", h.told, next.Version, form)
		}
		form, d.Header.FunctionVersion = h.forms[next.Version-1], next.Version
		d.EndMigration()
		d.Postpone(state.Postponement{})
	}
	if form != h.forms[len(h.forms)-1] {
		t.Fatalf("%sthe current code meets form %d", h.told, form)
	}
}

type noKeys struct{}

func (noKeys) Get(string) ([]byte, bool)                        { return nil, false }
func (noKeys) Scan(_, _ string, _ func(key, value []byte) bool) {}
