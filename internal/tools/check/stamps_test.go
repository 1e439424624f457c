package check

import (
	"regexp"
	"strings"
	"testing"

	"tagalong/internal/call"
)

// In these scripts "A" stands for the argument of a put of "a" to a local key, and so on. GET reads that key, and stamp=N gives a UUIDv7.
var shorthand = strings.NewReplacer(
	" A ", ` put {"key":"local/k","value":"a"} `,
	" B ", ` put {"key":"local/k","value":"b"} `,
	" GET ", ` get {"key":"local/k"} `,
)

func TestLocalKeysGoByStamps(t *testing.T) {
	for _, s := range []struct {
		name   string
		rule   Rule
		words  string
		script string
	}{
		{"an add is local", Durable, "only locally", `
			1 0 1 add {"key":"local/k","n":1} {"count":1} stamp=1 «|local»`},
		{"a cas is local", Durable, "only locally", `
			1 0 1 cas {"key":"local/k","old":null,"new":"a"} {"swapped":true} stamp=1 «|local»`},
		{"a put of another key is local", Durable, "only locally", `
			1 0 1 put {"key":"«local/|»k","value":"a"} {} stamp=1 local`},
		{"a put with no UUIDv7 is local", Durable, "only locally", `
			1 0 1 A {} «stamp=1|id=x» local`},
		{"a raised put is local", Durable, "only locally", `
			1 0 1 A {} stamp=1 local «|raised»`},
		{"a put is local with no local keys", Durable, "only locally", `
			«partly-stamped|no-local-keys»
			1 0 1 A {} stamp=1 local`},

		{"the last to be merged wins", Durable, "later write", `
			1 0 1 A {} stamp=1 local
			2 2 3 B {} stamp=2
			0 8 9 GET {"value":"«b|a»"} final`},
		{"a local write loses to a lower one", Durable, "later write", `
			1 0 1 A {} stamp=2 local
			2 2 3 B {} stamp=1
			0 8 9 GET {"value":"«a|b»"} final`},
		{"a raised write need not lose", Durable, "later write", `
			1 0 1 A {} stamp=2
			2 2 3 B {} stamp=1 «raised|»
			0 8 9 GET {"value":"b"} final`},
		{"nor one from before there were stamps", Durable, "later write", `
			«partly-stamped|clocks 0»
			1 0 1 A {} stamp=2
			2 2 3 B {} stamp=1
			0 8 9 GET {"value":"b"} final`},
		{"a reader goes back to a lower stamp", CausalOrder, "later write", `
			1 0 1 A {} stamp=2
			2 2 3 B {} stamp=1 local
			«4|3» 4 5 GET {"value":"a"}
			3 6 7 GET {"value":"b"}`},
		{"a deleted value comes back", Durable, "later write", `
			1 0 1 A {} stamp=«3|1» local
			2 2 3 delete {"key":"local/k"} {} stamp=2
			0 8 9 GET {"value":"a"} final`},
		{"a stale write is answered as a success", CausalOrder, "higher ID", `
			1 0 1 A {} stamp=2
			2 2 3 GET {"value":"a"}
			2 4 5 B «stale_id|{}» stamp=1`},
		{"unless it was given up", CausalOrder, "higher ID", `
			1 0 1 A {} stamp=2
			1 4 5 B {} stamp=1 «given-up|»
			1 8 9 GET {"value":"a"} final`},
		{"a given-up write may be stale beside a raised one", Durable, "later write", `
			1 0 1 A {} stamp=2 raised
			1 2 3 B no_answer stamp=3
			1 4 5 B {} stamp=3 «given-up|»
			0 8 9 GET {"value":"a"} final`},
		{"a settled write is lost", Durable, "later write", `
			1 0 1 A {} stamp=1
			2 2 3 B no_answer stamp=2
			2 4 5 B {} stamp=2 given-up local
			0 8 9 GET {"value":"«b|a»"} final`},
		{"a stale write takes effect", AppliedNo, "nobody had written", `
			1 0 1 A no_answer stamp=2
			2 2 3 B stale_id«?|» stamp=1
			3 4 5 GET {"value":"b"}`},
		{"the highest write is called stale", ValidRequest, "no write with a higher ID", `
			1 0 1 A {} stamp=«3|1»
			2 2 3 B stale_id stamp=2`},
		{"a write of another key is called stale", ValidRequest, "stamps no key", `
			1 0 1 put {"key":"k","value":"a"} {} stamp=3
			2 2 3 put {"key":"k","value":"b"} «timeout|stale_id» stamp=2`},
		{"one ID serves two calls with no cut", AtMostOnce, "two different calls", `
			1 0 1 A {} stamp=1 «local|»
			2 2 3 put {"key":"other","value":"x"} {} stamp=1`},
		{"a repeat at a site shows without its first sender's causes", AtMostOnce, "\"cause\" absent", `
			1 0 1 put {"key":"cause","value":"x"} {}
			1 2 3 A {} stamp=1
			«2|0» 4 5 A {} stamp=1 local
			3 7 8 dump {} {"values":{"local/k":"a"}}`},

		{"a local write is lost for no reason", Durable, "later write", `
			1 0 1 A {} stamp=1 node=a local
			wipe «a|b» 2
			0 4 5 GET {"value":null} final`},
		{"or with another group's era", Durable, "later write", `
			1 0 1 A {} stamp=1 node=a local
			era «kv|kv/other» 2
			0 4 5 GET {"value":null} final`},
		{"a saved write is lost with an era", Durable, "later write", `
			1 0 1 A {} stamp=1 node=a «local|»
			era kv/g 2
			0 4 5 GET {"value":null} final`},
		{"a local write is lost though its repeat was saved", Durable, "later write", `
			1 0 1 A {} stamp=1 node=a local
			wipe a 2
			1 3 4 A {} stamp=1 node=b
			0 5 6 GET {"value":«"a"|null»} final`},
		{"a flushed write is lost", Durable, "later write", `
			1 0 1 A {} stamp=1 node=a local
			1 2 3 $flush {} «no_quorum|{}»
			wipe a 4
			0 5 6 GET {"value":null} final`},
		{"its writer is not told", CausalOrder, "later write", `
			1 0 1 A {} stamp=1 node=a local
			era kv 2
			1 3 4 GET «session_lost|session_behind»
			1 5 6 GET {"value":null}`},
		{"its reader is not told", CausalOrder, "later write", `
			1 0 1 A {} stamp=1 node=a local
			2 2 3 GET {"value":"a"}
			wipe a 4
			«3|2» 5 6 GET {"value":null}`},
		{"a session that is told may see the older value", CausalOrder, "later write", `
			1 0 1 A {} stamp=1
			1 2 3 B {} stamp=2 node=a local
			wipe a 4
			1 5 6 GET «session_lost|timeout»
			1 7 8 GET {"value":"a"}
			0 9 10 GET {"value":"a"} final`},
		{"a saved write outlasts its lost cause", Durable, "later write", `
			1 0 1 A {} stamp=1 node=a local
			wipe a 2
			1 3 4 put {"key":"effect","value":"b"} «session_lost|{}»
			0 5 6 GET {"value":null} final`},
		{"a session is lost with every write saved", ValidRequest, "no sheet", `
			1 0 1 A {} stamp=1 node=a «local|»
			wipe a 2
			1 3 4 GET session_lost`},
		{"a session is lost beside a write that no site takes", ValidRequest, "no sheet", `
			1 0 1 put {"key":"«local/|»k","value":"a"} no_answer stamp=1
			wipe a 2
			1 3 4 GET session_lost`},
		{"a session is lost before the era began", ValidRequest, "no sheet", `
			1 0 1 A {} stamp=1 node=a local
			era kv «2|5»
			1 3 4 GET session_lost`},
	} {
		t.Run(s.name, func(t *testing.T) {
			judge := func(side string) Report {
				script := regexp.MustCompile(`«(.*)\|(.*)»`).ReplaceAllString(s.script, side)
				return Records(t.Context(), parse(t, "kv/g", call.Causal, shorthand.Replace(script)), Options{MinAnswered: -1})
			}
			if report := judge("$1"); !report.Passed() {
				t.Errorf("the right history failed:\n%s", report)
			}
			if report := judge("$2"); report.Violations != 1 || report.Findings[0].Rule != s.rule || !strings.Contains(report.Findings[0].Detail, s.words) {
				t.Errorf("the wrong history should break %s with %q:\n%s", s.rule, s.words, report)
			}
		})
	}
}
