package guesttest

import (
	"fmt"
	"strings"
)

// migrateMethod is a Migrate hook's method, and the one that a feed shows for any migration.
const migrateMethod = "$migrate"

func (d *deployment) hasOnlyHook() bool {
	return len(d.Migrations) == 0 && d.Methods[migrateMethod].Write
}

// steps lists what a later version must keep.
func (d *deployment) steps() []string {
	if d.hasOnlyHook() {
		return []string{migrateMethod[1:]}
	}
	return d.Migrations
}

// migrate runs the migrations that a group hasn't had.
func (w *World) migrate(name string) error {
	function, _, _ := strings.Cut(name, "/")
	g, d := w.groups[name], w.functions[function]
	if g == nil || d.hasOnlyHook() && g.version == d.version {
		return nil
	}
	for _, step := range d.steps()[g.migrations:] {
		argument := fmt.Appendf(nil, `{"from":%d,"to":%d}`, w.groups[name].version, d.version)
		if _, err := w.transact(d, request{group: name, method: "$" + step, argument: argument}); err != nil {
			return fmt.Errorf("the migration %q failed: %w", step, err)
		}
	}
	return nil
}
