package check

import (
	"strings"
	"testing"

	"tagalong/internal/call"
)

func TestACausalKeyHasOneOrder(t *testing.T) {
	for _, s := range []struct {
		name   string
		words  string
		script string
	}{
		{"a reader goes back", "came back", `
			1 0 1 put {"key":"k","value":"ann"} {}
			2 0 1 put {"key":"k","value":"bob"} {}
			3 2 3 get {"key":"k"} {"value":"bob"}
			3 4 5 get {"key":"k"} {"value":"ann"}
			3 6 7 get {"key":"k"} {"value":"«ann|bob»"}`},
		{"a writer sees its value come back", "came back", `
			1 0 1 put {"key":"k","value":"ann"} {}
			2 0 1 put {"key":"k","value":"bob"} {}
			1 2 3 dump {} {"values":{"k":"bob"}}
			1 4 5 dump {} {"values":{"k":"«bob|ann»"}}`},
		{"two readers see two orders", "came back", `
			1 0 1 put {"key":"k","value":"ann"} {}
			2 0 1 put {"key":"k","value":"bob"} {}
			1 2 3 get {"key":"k"} {"value":"bob"}
			2 2 3 get {"key":"k"} {"value":"«bob|ann»"}`},
		{"a replaced value is final", "had seen that replaced", `
			1 0 1 put {"key":"k","value":"ann"} {}
			2 0 1 put {"key":"k","value":"bob"} {}
			1 2 3 get {"key":"k"} {"value":"bob"}
			0 8 9 dump {} {"values":{"k":"«bob|ann»"}} final`},
		{"a client is told of a run that doesn't count", "different results", `
			1 0 1 add {"key":"k","n":5} {"count":5}
			2 2 3 take {"key":"k"} {"count":5} id=x
			2 4 5 take {"key":"k"} {"count":«5|0»} id=x`},
		{"a write builds on a run that doesn't count", "one after another", `
			1 0 1 cas {"key":"k","old":null,"new":"a"} no_answer id=x
			2 0 1 put {"key":"k","value":"b"} no_answer
			1 2 3 cas {"key":"k","old":null,"new":"a"} {"swapped":«true|false»} id=x
			3 4 5 cas {"key":"k","old":"a","new":"c"} {"swapped":true}`},
		{"a swap misses a saved put", "one after another", `
			1 0 1 put {"key":"k","value":"b"} {}
			2 2 3 cas {"key":"k","old":null,"new":"a"} {"swapped":«false|true»}`},
		{"two takes get the same adds", "one after another", `
			1 0 1 add {"key":"k","n":5} {"count":5}
			2 2 4 take {"key":"k"} {"count":5}
			3 3 5 take {"key":"k"} {"count":«0|5»}`},
		{"two swaps of one value", "one after another", `
			1 0 2 cas {"key":"k","old":null,"new":"a"} {"swapped":true}
			2 1 3 cas {"key":"k","old":null,"new":"b"} {"swapped":«false|true»}`},
		{"another call under a used ID gets no conflict", "two different calls", `
			1 0 1 put {"key":"a","value":"x"} {} id=x
			2 2 3 put {"key":"b","value":"x"} «conflict|{}» id=x`},
		{"a shared ID precedes its cause", "\"cause\" absent", `
			1 0 1 put {"key":"cause","value":"x"} {}
			1 2 «5|3» put {"key":"effect","value":"x"} {} id=x
			2 4 6 put {"key":"effect","value":"x"} {} id=x
			3 7 8 dump {} {"values":{"effect":"x"}}`},
	} {
		t.Run(s.name, func(t *testing.T) {
			before, rest, _ := strings.Cut(s.script, "«")
			choice, after, _ := strings.Cut(rest, "»")
			right, wrong, _ := strings.Cut(choice, "|")
			judge := func(script string) Report {
				return Records(t.Context(), parse(t, "kv/g", call.Causal, script), Options{MinAnswered: -1})
			}
			if report := judge(before + right + after); !report.Passed() {
				t.Errorf("the right history failed:\n%s", report)
			}
			if report := judge(before + wrong + after); report.Violations != 1 || !strings.Contains(report.Findings[0].Detail, s.words) {
				t.Errorf("the wrong history should fail with %q:\n%s", s.words, report)
			}
		})
	}
}
