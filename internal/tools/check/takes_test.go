package check

import (
	"regexp"
	"testing"

	"tagalong/internal/call"
)

func TestATakeRemovesWhatItSawAndNoMore(t *testing.T) {
	for _, c := range []struct {
		name   string
		level  call.Level
		script string
	}{
		{"it leaves an add that it never saw", call.Causal, `
			1 0 1 add {"key":"k","n":5} {"count":5}
			2 0 3 take {"key":"k"} {"count":0}
			0 8 9 count {"key":"k"} {"count":«5|0»} final`},
		{"it removes an add that it saw", call.Causal, `
			1 0 1 add {"key":"k","n":5} {"count":5}
			2 2 3 take {"key":"k"} {"count":5}
			2 4 5 count {"key":"k"} {"count":«0|5»}`},
		{"it removes its own client's add, though its first answer was lost", call.Causal, `
			1 0 1 add {"key":"k","n":5} {"count":5}
			1 2 3 take {"key":"k"} timeout? id=t
			1 4 5 take {"key":"k"} {"count":5} id=t
			0 8 9 count {"key":"k"} {"count":«0|5»} final`},
		{"two take one add once", call.Causal, `
			1 0 1 add {"key":"k","n":5} {"count":5}
			2 2 3 take {"key":"k"} {"count":5}
			3 2 3 take {"key":"k"} {"count":0}
			0 8 9 count {"key":"k"} {"count":«0|-5»} final`},
		{"in one order, it leaves nothing", call.Strict, `
			1 0 1 add {"key":"k","n":5} {"count":5} v=1
			2 2 3 take {"key":"k"} {"count":5} v=2
			1 4 5 add {"key":"k","n":1} {"count":«1|6»} v=3`},
	} {
		judgeBoth(t, c.name, c.level, c.script)
	}
}

// judgeBoth demands that a script passes with the first side of its «right|wrong», and fails with the second.
func judgeBoth(t *testing.T, name string, level call.Level, script string) {
	t.Helper()
	choice := regexp.MustCompile(`«(.*)\|(.*)»`)
	for side, passes := range map[string]bool{"$1": true, "$2": false} {
		report := Records(t.Context(), parse(t, "kv/g", level, choice.ReplaceAllString(script, side)), Options{MinAnswered: -1})
		if report.Passed() != passes {
			t.Errorf("%s: history %s gave %v", name, side, report)
		}
	}
}
