package state

import (
	"slices"
	"strings"
	"testing"
	"unicode"

	"tagalong/internal/function"
	"tagalong/internal/wire"
)

// history makes a version for each letter, which names its code. Those from h to k have a hook, and a capital was deployed at version.Fourth.
func history(letters string) (versions []function.Deployment) {
	for i, letter := range letters {
		d := function.Deployment{Name: "f", Version: uint64(i + 1), Code: function.Code{Module: strings.ToLower(string(letter))}, Listed: unicode.IsUpper(letter)}
		if strings.ContainsRune("hijk", unicode.ToLower(letter)) {
			d.Manifest.Methods = map[string]function.Method{function.MigrateMethod: {Write: true}}
		}
		versions = function.Append(versions, d)
	}
	return versions
}

func TestHooksThatAnEarlierReleasePostponedRunInOrder(t *testing.T) {
	for _, test := range []struct {
		history string
		writer  uint64
		stored  postponement
		want    Hooks
	}{
		{"ah", 1, postponement{}, nil}, // which is owed as the current one
		{"ahb", 1, postponement{}, Hooks{2}},
		{"ahibjc", 1, postponement{}, Hooks{2, 3, 5}},
		{"ahibjc", 1, postponement{First: 3}, Hooks{3, 5}},
		{"ahibjc", 1, postponement{First: 2, Spared: Hooks{3}}, Hooks{2, 5}},
		{"ahab", 1, postponement{}, nil},       // rolled back
		{"ahbab", 4, postponement{}, Hooks{2}}, // and forward again
		{"ahbIJ", 1, postponement{}, Hooks{2}},
		{"ahIJ", 1, postponement{}, nil}, // a later hook may mend it
		{"ahiJK", 1, postponement{Listed: Hooks{2, 4}}, Hooks{2, 4}},
	} {
		group, versions := newReplica(), history(test.history)
		group.change(0, func(d *Draft) {
			d.Header.FunctionVersion, d.Header.Postponed = test.writer, true
			d.set(postponedKey, wire.Encode(&test.stored))
		})
		var ran Hooks
		for range versions {
			if owed := OwedHooks(&group.header, group.keys, versions); len(owed) > 0 {
				ran = append(ran, owed[0])
				group.change(0, func(d *Draft) {
					d.EndMigration(true)
					d.Header.FunctionVersion = owed[0]
				})
			}
		}
		if !slices.Equal(ran, test.want) {
			t.Errorf("%+v runs %v", test, ran)
		}
	}
}

func TestAPostponedHookThatWasUndoneIsOwedIfItComesBack(t *testing.T) {
	for letters, want := range map[string]Hooks{"ahba": nil, "ahbab": {2}, "ahbahb": {2}, "ahbaic": nil} {
		header := Header{FunctionVersion: 1, SkippedTo: 4, Undone: true}
		if got := OwedHooks(&header, newReplica().keys, history(letters)); !slices.Equal(got, want) {
			t.Errorf("under %s it owes %v", letters, got)
		}
	}
}

func TestAnImportAsksAboutHooksThatItsArchiveMayNeed(t *testing.T) {
	for _, test := range []struct {
		history   string
		postponed bool
		want      string
	}{
		{"wh", false, ""},
		{"hi", false, ""}, // its code is unknown
		{"hwb", false, ""},
		{"whb", false, "versions [2]"},
		{"whij", false, "versions [2 3]"},
		{"whbwhb", false, "versions [5]"},
		{"ahwa", false, "hook of version 2"},
		{"h", true, ""},
		{"whb", true, "versions [2]"},
		{"b", true, "postponed"},
		{"hb", true, "postponed"},
		{"wb", true, "postponed"},
	} {
		archive := Archive{Function: "f", Writer: function.Code{Module: "w"}, WriterVersion: 9, Postponed: test.postponed}
		if err := archive.CheckHooks(history(test.history)); (err == nil) != (test.want == "") || err != nil && !strings.Contains(err.Detail, test.want) {
			t.Errorf("%+v gives %v", test, err)
		}
	}
}

func TestARestoreKeepsTheHooksThatItsArchiveOwed(t *testing.T) {
	versions, group := history("whibj"), newReplica()
	for _, test := range []struct {
		postponed  bool
		owed, want Hooks
	}{{true, Hooks{3, 5}, Hooks{3}}, {true, nil, Hooks{2, 3}}, {false, nil, nil}} {
		archive := &Archive{Function: "f", Writer: versions[0].Code, WriterVersion: 1, Postponed: test.postponed, Owed: test.owed}
		group.change(0, func(d *Draft) { d.TakeMigrations(archive, versions, true) })
		if got := OwedHooks(&group.header, group.keys, versions); !slices.Equal(got, test.want) {
			t.Errorf("%+v owes %v", test, got)
		}
	}
}

func TestAStateIsAheadOfCodeThatLacksItsHook(t *testing.T) {
	for _, test := range []struct {
		history string
		writer  uint64
		ahead   bool
	}{
		{"AHA", 2, true},
		{"AHAB", 2, true},
		{"HIH", 2, true},
		{"ahbA", 3, true}, // the code that dropped the hook takes its keys
		{"AHA", 1, false},
		{"AHABA", 3, false},
		{"AHAH", 2, false},
		{"HIHI", 3, false},
		{"AHAI", 2, false}, // a new hook is told the version
		{"aha", 2, false},  // as an earlier release left it
		{"ahaB", 2, false},
	} {
		versions, group := history(test.history), newReplica()
		header := Header{Version: 1, FunctionVersion: test.writer}
		if header.IsAhead(versions) != test.ahead {
			t.Errorf("%+v is judged otherwise", test)
		}
		// Whatever the versions say, a restored group is served if it was at the backup.
		for _, was := range []bool{false, test.ahead} {
			group.change(0, func(d *Draft) {
				d.Header.Version, d.Header.FunctionVersion = 1, test.writer
				d.TakeMigrations(&Archive{Ahead: was}, versions, true)
			})
			if group.header.IsAhead(versions) != was {
				t.Errorf("%+v changes in a restore, from %v", test, was)
			}
		}
	}
}
