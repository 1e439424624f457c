package check

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/history"
)

// parse reads a history of one group. An operation is "CLIENT START END METHOD ARGUMENT ANSWER NOTE...", in milliseconds.
// The answer is a result, or an error code that ends in "?" if it may have been applied.
func parse(t *testing.T, name string, level call.Level, script string) []history.Record {
	number := func(text string) uint64 {
		n, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	at := func(text string) history.Time { return history.Time(number(text)) * history.Time(time.Millisecond) }
	group := &history.Group{Name: name, Level: level}
	records := []history.Record{{Group: group}}
	for line := range strings.Lines(strings.TrimSpace(script)) {
		f := strings.Fields(line)
		switch f[0] {
		case "initial":
			group.Initial = []byte(f[1])
			continue
		case "no-local-keys", "partly-stamped":
			function, _, _ := strings.Cut(name, "/")
			records = append(records, history.Record{Function: &history.Function{Name: function, NoLocalWrites: f[0] == "no-local-keys", PartlyStamped: f[0] == "partly-stamped"}})
			continue
		case "era":
			function, group, _ := strings.Cut(f[1], "/")
			records = append(records, history.Record{NewEra: &history.NewEra{Function: function, Group: group, Start: at(f[2])}})
			continue
		case "clocks":
			records = append(records, history.Record{Header: &history.Header{ClockError: time.Duration(at(f[1]))}})
			continue
		case "wipe":
			records = append(records, history.Record{DiskLoss: &history.DiskLoss{Node: f[1], Start: at(f[2]), End: at(f[2])}})
			continue
		}
		op := &history.Op{Group: name, Client: number(f[0]), Start: at(f[1]), End: at(f[2]), Method: f[3], Argument: []byte(f[4])}
		if code, maybe := strings.CutSuffix(f[5], "?"); f[5][0] == '{' {
			op.Result = []byte(f[5])
		} else {
			op.Code, op.MaybeApplied = call.Code(code), maybe
		}
		for _, note := range f[6:] {
			switch name, value, _ := strings.Cut(note, "="); name {
			case "id":
				op.ID = value
			case "node":
				op.Node = value
			case "epoch":
				op.Epoch = number(value)
			case "v":
				op.Version = number(value)
			case "stamp":
				op.ID = fmt.Sprintf("00000000-%04x-7000-8000-000000000000", number(value))
			case "raised":
				op.Raised = true
			case "given-up":
				op.GivenUp = true
			default:
				op.Local, op.Final = op.Local || name == "local", op.Final || name == "final"
			}
		}
		records = append(records, history.Record{Op: op})
	}
	return records
}

// In each script, «right|wrong» marks the one difference between a history that passes and one that breaks the rule.
var scripts = []struct {
	name   string
	group  string
	level  call.Level
	rule   Rule
	script string
}{
	{"stale read", "kv/g", 0, Linearizable, `
		1 0 1 put {"key":"k","value":"a"} {}
		1 2 5 put {"key":"k","value":"b"} {}
		2 «4|6» 7 get {"key":"k"} {"value":"a"}`},
	{"stale read beyond the clocks' error", "kv/g", 0, Linearizable, `
		clocks «2|1»
		1 0 5 put {"key":"k","value":"b"} {}
		2 8 9 get {"key":"k"} {"value":null}`},
	{"stale read under a fresh version", "kv/g", 0, Linearizable, `
		1 0 5 put {"key":"k","value":"a"} {} v=1
		2 1 2 get {"key":"k"} {"value":«"a"|null»} v=1`},
	{"torn read of two keys", "inventory/g", 0, Linearizable, `
		1 0 2 grant {"item":"a","n":1} {"count":1} v=1
		1 3 5 grant {"item":"b","n":1} {"count":1} v=2
		2 1 6 list {} {"items":{«"a":1,|»"b":1}} v=2`},
	{"double spend", "inventory/g", 0, Linearizable, `
		initial {"items":{"a":1}}
		1 0 2 spend {"item":"a","n":1} {"count":0}
		2 1 3 spend {"item":"a","n":1} «function_error|{"count":0}»`},
	{"refusal of a covered spend", "inventory/g", 0, Linearizable, `
		1 0 1 grant {"item":"a","n":3} {"count":3} v=1
		1 «2 3|8 9» spend {"item":"a","n":2} timeout?
		2 4 5 spend {"item":"a","n":2} function_error`},
	{"two swaps of one value", "kv/g", 0, Linearizable, `
		1 0 2 cas {"key":"k","old":null,"new":"a"} {"swapped":true}
		2 1 3 cas {"key":"k","old":null,"new":"b"} {"swapped":«false|true»}`},
	{"unknown writes in a chain", "kv/g", 0, Linearizable, `
		1 0 1 cas {"key":"k","old":"«a|z»","new":"b"} no_answer
		2 0 1 put {"key":"k","value":"a"} timeout?
		3 2 3 get {"key":"k"} {"value":"b"}`},
	{"unknown write seen twice", "kv/g", 0, Linearizable, `
		1 0 1 put {"key":"k","value":"a"} timeout?
		2 2 3 get {"key":"k"} {"value":«null|"a"»}
		2 4 5 put {"key":"k","value":"b"} {}
		2 6 7 get {"key":"k"} {"value":"a"}`},
	{"unknown adds that only one choice explains", "kv/g", 0, Linearizable, `
		1 0 1 add {"key":"k","n":3} timeout?
		2 1 2 add {"key":"k","n":1} timeout?
		3 1 2 add {"key":"k","n":2} timeout?
		4 3 4 count {"key":"k"} {"count":3} v=3
		4 5 6 count {"key":"k"} {"count":4} v=4
		4 7 8 count {"key":"k"} {"count":«6|7»} v=5`},
	{"lost write", "inventory/g", 0, Durable, `
		1 0 1 grant {"item":"a","n":1} {"count":1} v=1
		0 2 3 list {} {"items":{«"a":1|»}} v=1 final`},
	{"lost initial key", "inventory/g", 0, Durable, `
		initial {"items":{"a":1}}
		0 2 3 list {} {"items":{«"a":1|»}} final`},
	{"two owners", "kv/g", 0, OneOwner, `
		1 0 2 get {"key":"k"} {"value":null} node=a epoch=1
		2 1 3 get {"key":"k"} {"value":null} node=b epoch=«2|1»`},
	{"deposed owner", "kv/g", 0, OneOwner, `
		1 0 2 get {"key":"k"} {"value":null} node=b epoch=2
		2 «1|3» 4 get {"key":"k"} {"value":null} node=a epoch=1`},
	{"falling version", "kv/g", 0, NeverFalls, `
		1 0 1 put {"key":"a","value":"a"} {} v=2
		1 2 3 put {"key":"b","value":"b"} {} v=«3|1»`},
	{"shared version", "kv/g", 0, NeverFalls, `
		1 0 3 put {"key":"a","value":"a"} {} v=2
		2 1 2 put {"key":"b","value":"b"} {} v=«1|2»`},
	{"bound passed", "score/g", 0, Fresh, `
		1 0 10 add {"n":1} {"total":1}
		2 «2009|2011» 2020 get {} {"total":0}`},
	{"bound passed, with versions", "kv/g", call.Bounded, Fresh, `
		1 0 5 put {"key":"k","value":"a"} {} v=1
		1 6 10 put {"key":"k","value":"b"} {} v=2
		2 «2009|2011» 2020 get {"key":"k"} {"value":"a"} v=1`},
	{"own write unseen", "kv/g", call.Causal, CausalOrder, `
		1 0 1 put {"key":"k","value":"a"} {}
		«2|1» 2 3 get {"key":"k"} {"value":null}`},
	{"overlapping calls share no token", "kv/g", call.Causal, CausalOrder, `
		1 0 2 put {"key":"k","value":"a"} {}
		1 «1|3» 4 get {"key":"k"} {"value":null}`},
	{"reads go back", "presence/g", 0, CausalOrder, `
		1 0 1 update {"player":"p","lat":1,"lon":1} {}
		1 2 3 update {"player":"p","lat":2,"lon":1} {}
		2 4 5 nearby {"limit":5} {"players":[{"player":"p","lat":2,"lon":1}]}
		«3|2» 6 7 nearby {"limit":5} {"players":[{"player":"p","lat":1,"lon":1}]}`},
	{"player missing from a list with room", "presence/g", 0, CausalOrder, `
		initial {"players":[{"player":"a","lat":1,"lon":1}]}
		1 0 1 update {"player":"p","lat":1,"lon":1} {}
		1 4 5 nearby {"limit":«1|2»} {"players":[{"player":"a","lat":1,"lon":1}]}`},
	{"player missing from a circle", "presence/g", 0, CausalOrder, `
		1 0 1 update {"player":"p","lat":1.001,"lon":1} {}
		1 4 5 nearby {"lat":1,"lon":1,"metres":«111|112»} {"players":[]}`},
	{"player missing from the nearest", "presence/g", 0, CausalOrder, `
		1 0 1 update {"player":"p","lat":60,"lon":«1.0021|1.0019»} {}
		1 2 3 update {"player":"q","lat":60.001,"lon":1} {}
		2 4 5 nearby {"lat":60,"lon":1,"metres":200,"limit":1} {"players":[{"player":"q","lat":60.001,"lon":1}]}`},
	{"player missing, who has come into the circle", "presence/g", 0, CausalOrder, `
		1 0 1 update {"player":"p","lat":2,"lon":1} {}
		2 2 3 nearby {} {"players":[{"player":"p","lat":2,"lon":1}]}
		1 4 5 update {"player":"p","lat":1,"lon":1} {}
		«2|1» 6 7 nearby {"lat":1,"lon":1,"metres":200} {"players":[]}`},
	{"player missing before it has left", "presence/g", 0, CausalOrder, `
		1 0 1 update {"player":"p","lat":1,"lon":1} {}
		1 2 4 nearby {"lat":1,"lon":1,"metres":200} {"players":[]}
		2 «3|5» 6 leave {"player":"p"} {}`},
	{"player missing from a final circle", "presence/g", 0, Durable, `
		1 0 1 update {"player":"p","lat":«2|1»,"lon":1} {}
		0 4 5 nearby {"lat":1,"lon":1,"metres":200} {"players":[]} final`},
	{"presence gone before its time", "presence/g", 0, CausalOrder, `
		1 0 1 update {"player":"p","lat":1,"lon":1} {}
		1 «600000 600001|500000 500001» nearby {} {"players":[]}
		0 600002 600003 nearby {} {"players":[]} final`},
	{"an unsure position ends between two final reads", "presence/g", 0, Converges, `
		1 0 1 update {"player":"p","lat":1,"lon":1} timeout?
		0 10 11 nearby {} {"players":[{"player":"p","lat":1,"lon":1}]} final
		0 «600000 600001|500000 500001» nearby {} {"players":[]} final`},
	{"effect before its cause", "kv/g", call.Causal, CausalOrder, `
		1 0 1 put {"key":"question","value":"q"} {}
		2 2 3 get {"key":"question"} {"value":«null|"q"»}
		2 4 5 put {"key":"answer","value":"a"} {}
		3 6 7 get {"key":"answer"} {"value":"a"}
		3 8 9 get {"key":"question"} {"value":null}`},
	{"effect without its cause in one read", "kv/g", call.Causal, CausalOrder, `
		1 0 1 put {"key":"question","value":"q"} {}
		«2|1» 4 5 put {"key":"answer","value":"a"} {}
		3 6 7 dump {} {"values":{"answer":"a"},"counts":{}}`},
	{"count goes back", "kv/g", call.Causal, CausalOrder, `
		1 0 1 add {"key":"k","n":1} {"count":1}
		2 2 3 count {"key":"k"} {"count":1}
		«3|2» 4 5 count {"key":"k"} {"count":0}`},
	{"sites differ for good", "kv/g", call.Causal, Converges, `
		1 0 1 put {"key":"k","value":"a"} {}
		2 0 1 put {"key":"k","value":"b"} {}
		0 2 3 get {"key":"k"} {"value":"a"} final
		0 2 3 get {"key":"k"} {"value":"«a|b»"} final`},
	{"replaced write wins", "kv/g", call.Causal, Durable, `
		1 0 1 put {"key":"k","value":"a"} {}
		«2|1» 2 3 put {"key":"k","value":"b"} {}
		0 4 5 get {"key":"k"} {"value":"a"} final`},
	{"write sent by a second client, or twice by one", "kv/g", call.Causal, Durable, `
		1 0 1 put {"key":"k","value":"a"} {}
		2 2 3 get {"key":"k"} {"value":"a"}
		2 4 9 put {"key":"k","value":"b"} {} id=x
		«3|2» 5 6 put {"key":"k","value":"b"} {} id=x
		0 10 11 get {"key":"k"} {"value":"a"} final`},
	{"write sent again by a library", "kv/g", call.Causal, Durable, `
		1 0 1 put {"key":"k","value":"a"} {}
		1 2 3 put {"key":"k","value":"b"} no_answer id=x
		«2|0» 5 6 put {"key":"k","value":"b"} {} id=x
		0 10 11 get {"key":"k"} {"value":"a"} final`},
	{"shared write follows what all its senders saw", "kv/g", call.Causal, Durable, `
		1 0 1 put {"key":"k","value":"a"} {}
		«4|3» 2 3 get {"key":"k"} {"value":"a"}
		1 4 9 put {"key":"k","value":"b"} {} id=x
		3 5 6 put {"key":"k","value":"b"} {} id=x
		0 10 11 get {"key":"k"} {"value":"a"} final`},
	{"second sender was refused", "kv/g", call.Causal, Durable, `
		1 0 1 put {"key":"k","value":"a"} {}
		1 4 9 put {"key":"k","value":"b"} {} id=x
		2 3 6 put {"key":"k","value":"b"} timeout«?|» id=x
		0 10 11 get {"key":"k"} {"value":"a"} final`},
	{"second sender comes too late to excuse", "kv/g", call.Causal, AtMostOnce, `
		1 0 1 put {"key":"question","value":"q"} {}
		1 2 3 put {"key":"answer","value":"a"} {} id=x
		3 5 6 dump {} {"values":{"answer":"a"},"counts":{}}
		2 «2|7» 8 put {"key":"answer","value":"a"} {} id=x`},
	{"sender of a shared write keeps its own past", "kv/g", call.Causal, CausalOrder, `
		1 0 1 put {"key":"question","value":"q"} {}
		1 2 5 put {"key":"answer","value":"a"} {} id=x
		2 3 4 put {"key":"answer","value":"a"} {} id=x
		«2|1» 6 7 get {"key":"question"} {"value":null}`},
	{"write after a shared write follows it", "kv/g", call.Causal, AtMostOnce, `
		1 0 3 put {"key":"k","value":"a"} {} id=x
		2 1 2 put {"key":"k","value":"a"} {} id=x
		«3|2» 4 5 put {"key":"k","value":"b"} {}
		0 6 7 get {"key":"k"} {"value":"a"} final`},
	{"shared add misses a saved one", "kv/g", call.Causal, CausalOrder, `
		1 0 1 add {"key":"k","n":5} {"count":5}
		2 2 5 add {"key":"k","n":1} no_answer id=x
		3 3 4 add {"key":"k","n":1} {"count":«6|1»} id=x`},
	{"causal repeat counted twice", "kv/g", call.Causal, AtMostOnce, `
		1 0 1 add {"key":"k","n":1} {"count":1} id=x node=a
		1 3 4 add {"key":"k","n":1} {"count":1} id=x node=b
		0 5 6 count {"key":"k"} {"count":«1|2»} final`},
	{"read misses a write that was settled before its own answer came", "kv/g", call.Strict, Linearizable, `
		1 0 9 put {"key":"k","value":"a"} {} id=x
		1 2 3 put {"key":"k","value":"a"} {} id=x given-up
		2 5 6 get {"key":"k"} {"value":«"a"|null»}`},
	{"retry applied twice", "kv/g", 0, AtMostOnce, `
		1 0 1 add {"key":"k","n":1} timeout? id=x
		1 2 3 add {"key":"k","n":1} {"count":«1|2»} id=x v=2`},
	{"repeat with another result", "kv/g", 0, AtMostOnce, `
		1 0 1 add {"key":"k","n":1} {"count":1} id=x
		1 2 3 add {"key":"k","n":1} {"count":«1|2»} id=x`},
	{"one ID for two calls", "kv/g", 0, AtMostOnce, `
		1 0 1 add {"key":"k","n":1} {"count":1} id=x
		1 2 3 add {"key":"k","n":2} «conflict|{"count":3}» id=x`},
	{"refused write shows", "kv/g", 0, AppliedNo, `
		1 0 1 put {"key":"k","value":"a"} no_quorum«?|»
		2 8 9 get {"key":"k"} {"value":"a"} v=1`},
	{"refused causal write shows", "kv/g", call.Causal, AppliedNo, `
		1 0 1 put {"key":"k","value":"a"} overloaded«?|»
		2 8 9 get {"key":"k"} {"value":"a"}`},
	{"valid request not found", "other/g", 0, ValidRequest, `
		1 0 1 anything {} «timeout|not_found»`},
	{"a repeat is denied, and the first attempt then runs", "kv/g", 0, AtMostOnce, `
		1 0 9 add {"key":"k","n":1} {"count":1} id=x
		1 2 3 add {"key":"k","n":1} no_quorum«?|» id=x`},
	{"ID forgotten early", "kv/g", 0, ValidRequest, `
		1 0 1 add {"key":"k","n":1} {"count":1} id=x
		1 2 «61000|30000» add {"key":"k","n":1} request_expired? id=x`},
	{"ID forgotten early, as another call shows", "kv/g", 0, ValidRequest, `
		1 0 1 add {"key":"k","n":1} {"count":1} id=x
		2 «61000 61001|30000 30001» add {"key":"k","n":2} request_expired id=x`},
	{"result of the wrong shape", "score/g", 0, WellFormed, `
		1 0 1 get {} {«"total":0|»}`},
}

func TestEachRuleTellsRightFromWrong(t *testing.T) {
	for _, s := range scripts {
		t.Run(s.name, func(t *testing.T) {
			before, rest, _ := strings.Cut(s.script, "«")
			choice, after, _ := strings.Cut(rest, "»")
			right, wrong, _ := strings.Cut(choice, "|")
			options := Options{MinAnswered: -1}
			if report := Records(t.Context(), parse(t, s.group, s.level, before+right+after), options); !report.Passed() {
				t.Errorf("the right history failed:\n%s", report)
			}
			report := Records(t.Context(), parse(t, s.group, s.level, before+wrong+after), options)
			if report.Passed() || report.Violations != 1 || report.Findings[0].Rule != s.rule {
				t.Errorf("the wrong history should break %s:\n%s", s.rule, report)
			}
		})
	}
}

func TestDeadClusterDoesNotPass(t *testing.T) {
	for _, records := range [][]history.Record{nil, parse(t, "kv/g", 0, `1 0 1 get {"key":"k"} timeout`)} {
		if report := Records(t.Context(), records, Options{}); report.Passed() || report.Findings[0].Rule != Answered {
			t.Errorf("got:\n%s", report)
		}
	}
}
