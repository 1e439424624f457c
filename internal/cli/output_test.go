package cli

import (
	"bytes"
	"encoding/json"
	"strconv"
	"strings"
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

func FuzzNoTextSteersTheTerminal(f *testing.F) {
	f.Add("a\x1b[2J\r\u009b2J\u202e\u2066\x7f\n")
	f.Fuzz(func(t *testing.T, text string) {
		text = strings.ToValidUTF8(text, "?")
		var printed bytes.Buffer
		var read []string
		raw, _ := json.Marshal(text)
		_ = jsonTo(&printed).Encode([]any{text, json.RawMessage(raw)})
		if err := json.Unmarshal(printed.Bytes(), &read); err != nil || read[0] != text || read[1] != text {
			t.Errorf("%q reads back as %q: %v", text, read, err)
		}
		for _, shown := range []string{printed.String(), printable(text), inert(text)} {
			if strings.ContainsAny(shown, "\x1b\r\u009b\u202e\u2066\x7f") {
				t.Errorf("%q is shown as %q", text, shown)
			}
		}
	})
}
