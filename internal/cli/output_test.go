package cli

import (
	"strconv"
	"testing"
)

func FuzzAPrintedNameReadsBack(f *testing.F) {
	for _, name := range []string{"ann", `"ann"`, "ann/my\tchest", "a\x00", "\xff", "`\r`"} {
		f.Add(name)
		f.Add(strconv.Quote(name))
	}
	f.Fuzz(func(t *testing.T, name string) {
		for _, printed := range []string{"inventory/" + printable(name), printable("inventory/" + name + "\n")} {
			if g, _ := parseGroup(printed); g.Function != "inventory" || g.Name != name {
				t.Errorf("%s reads back as %q", printed, g.Name)
			}
			name += "\n"
		}
	})
}

// Or deleting the group of a player who is named so would delete Ann's.
func TestQuotesThatNoCommandPrintsArePartOfAName(t *testing.T) {
	if g, _ := parseGroup(`inventory/"ann"`); g.Name != `"ann"` {
		t.Errorf("got %s", g.Name)
	}
}
