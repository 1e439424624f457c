package guesttest

import (
	"fmt"
	"slices"

	"tagalong/guest/entry"
)

// Seed gives a new FUNCTION/GROUP these keys, and runs no code. A value that is an integer in decimal is also a counter.
// Unless before is empty, it names a migration: the group is as earlier code left it, and gets that step and the later ones at its next call.
func (w *World) Seed(name string, keys map[string]string, before string) error {
	d, err := w.deploymentOf(name)
	if err != nil {
		return err
	}
	if w.groups[name] != nil {
		return fmt.Errorf("group %q has been written, and only a new one can be seeded", name)
	}
	g := &group{version: d.version, migrations: len(d.Migrations), keys: map[string]entry.Entry{}, timers: map[string]*chore{}}
	if before != "" {
		if g.version, g.migrations = d.version-1, slices.Index(d.steps(), before); g.migrations < 0 {
			return fmt.Errorf("there is no migration %q, only %q", before, d.steps())
		}
	}
	for key, value := range keys {
		g.keys[key] = entry.OfValue([]byte(value), 0)
	}
	if w.groups[name] = g; d.Lifespan != 0 {
		w.began[name] = w.now.UnixMilli()
	}
	return nil
}

// Dump gives the keys of FUNCTION/GROUP, with their values as Get shows them. It runs no code, not even a migration.
func (w *World) Dump(name string) map[string]string {
	keys := map[string]string{}
	if g := w.groups[name]; g != nil {
		w.expire(name)
		for key, e := range g.keys {
			keys[key] = string(e.AppendValue(nil))
		}
	}
	return keys
}
