package invoke

import (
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
	d.At = int64(d.Version)
	return history{h.told + told + "; ", function.Append(slices.Clip(h.versions), d), append(slices.Clip(h.forms), form), append(slices.Clip(h.before), before)}
}

func (h history) next() []history {
	n := len(h.versions)
	plain := function.Deployment{Code: function.Code{Module: fmt.Sprint(n + 1)}}
	hooked := plain
	hooked.Manifest.Methods = map[string]function.Method{function.MigrateMethod: {Write: true}}
	all := []history{h.with("none", plain, 0, h.forms[n-1]), h.with("hook", hooked, h.forms[n-1], uint64(n+1))}
	for i, d := range h.versions[:n-1] {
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
			endMigration(h.versions, d, 0, true)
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

func TestAGroupGetsJustTheHooksThatItOwesInAnyHistoryOfFiveDeploys(t *testing.T) {
	var visit func(h history)
	visit = func(h history) {
		lacked, latest := lackedSince(h.versions, 1), uint64(len(h.versions))
		for set := range 1 << len(lacked) {
			picks := func(m *function.Deployment) bool { return set>>slices.Index(lacked, m)&1 == 1 }
			d := state.NewDraft(state.Header{Version: 1, FunctionVersion: 1}, noKeys{})
			d.OweOnly(lacked, latest, picks)
			for _, m := range lacked {
				if !picks(m) && m.Version != latest {
					continue
				}
				if next := nextMigration(h.versions, &d.Header, d); next != m {
					t.Fatalf("%sof set %b, version %d's migration doesn't run in its turn", h.told, set, m.Version)
				}
				endMigration(h.versions, d, m.Version, true)
			}
			if next := nextMigration(h.versions, &d.Header, d); next != nil {
				t.Fatalf("%sbeside set %b, version %d's migration runs", h.told, set, next.Version)
			}
		}
		if latest <= 5 {
			for _, next := range h.next() {
				visit(next)
			}
		}
	}
	visit(history{}.with("first", function.Deployment{}, 0, 1))
}

// migrate runs all that a group of the first form owes, now that its site is back.
func (h history) migrate(t *testing.T, d *state.Draft) {
	form := uint64(1)
	for next := nextMigration(h.versions, &d.Header, d); next != nil; next = nextMigration(h.versions, &d.Header, d) {
		if h.before[next.Version-1] != form {
			t.Fatalf("%sthe migration of version %d meets form %d", h.told, next.Version, form)
		}
		if from := writerBefore(h.versions, &d.Header, next); from >= next.Version || h.forms[from-1] != form {
			t.Fatalf("%sthe migration of version %d is told that it comes from %d", h.told, next.Version, from)
		}
		form = h.forms[next.Version-1]
		endMigration(h.versions, d, next.Version, true)
	}
	if form != h.forms[len(h.forms)-1] {
		t.Fatalf("%sthe current code meets form %d", h.told, form)
	}
}

type noKeys struct{}

func (noKeys) Get(string) ([]byte, bool)                        { return nil, false }
func (noKeys) Scan(_, _ string, _ func(key, value []byte) bool) {}
