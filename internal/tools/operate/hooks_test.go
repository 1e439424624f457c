package operate

import (
	"slices"
	"strconv"
	"testing"

	"tagalong/client"
	"tagalong/internal/archives"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/state"
)

func TestNoneSkipsOnlyTheHooksThatMayHaveRun(t *testing.T) {
	// A letter for each version: "m" if it has a migration, and a capital if it was deployed after the upgrade.
	for history, want := range map[string]struct {
		inDoubt bool
		kept    uint64
	}{"pm": {true, 2}, "pmM": {true, 2}, "pmpMM": {true, 3}, "PM": {true, 2}, "pM": {false, 2}} {
		backup := new(contents)
		for i, kind := range history {
			d := client.Deployment{Name: "f", Version: uint64(i + 1), Code: function.Code{Module: strconv.Itoa(i)}, Recent: kind < 'a'}
			if kind == 'm' || kind == 'M' {
				d.Manifest.Methods = map[string]function.Method{function.MigrateMethod: {}}
			}
			backup.Functions = append(backup.Functions, d)
		}
		archive := &archives.Archive{Function: "f", Level: call.Strict, Version: 1, Keys: []state.Change{{Key: "ak"}}}
		if got := backup.mayMigrateAgain(call.Group{Function: "f", Name: "g"}, archive); got != want.inDoubt {
			t.Errorf("%s: in doubt is %v", history, got)
		}
		if (Hooks{Given: true, None: true}).nameWriter(archive, backup.Functions); archive.WriterAmong(backup.Functions) != want.kept {
			t.Errorf("%s: it is kept as written by version %d", history, archive.WriterVersion)
		}
	}
}

func FuzzParseHooks(f *testing.F) {
	for _, text := range []string{"none", "current", "5,2,5", "", "0", "2,", "-1", "none,2"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		hooks, err := ParseHooks(text)
		if listed := text != "none" && text != "current"; err == nil && (listed != (len(hooks.Versions) > 0) || !slices.IsSorted(hooks.Versions) || slices.Contains(hooks.Versions, 0)) {
			t.Errorf("%q gives %+v", text, hooks)
		}
	})
}
