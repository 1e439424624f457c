package check

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFeedIsHeldToItsGroup(t *testing.T) {
	change := func(fields string) string { return `{"change":{"function":"kv","group":"a",` + fields + "}}\n" }
	var (
		first   = change(`"version":1,"method":"put","keys":[{"key":"v/k","value":"1"}]`)
		second  = change(`"version":2,"method":"put","keys":[{"key":"v/k","value":"2"}]`)
		other   = change(`"version":2,"method":"put","keys":[{"key":"v/k","value":"lost"}]`)
		copied  = change(`"version":2,"method":"$copy","gap":true,"reset":true,"keys":[{"key":"v/k","value":"2"}]`)
		high    = change(`"version":2000000000000,"method":"$copy","reset":true`)
		restore = `{"restore":{}}` + "\n"
		dump    = `{"dump":{"name":"kv/a","version":2,"time":"2030-01-02T00:00:00Z","keys":[{"key":"v/k","value":"2"}]}}` + "\n"
		write   = `{"op":{"group":"kv/a","id":"r","method":"delete","argument":{"key":"k"},"start":1,"end":2,"result":{},"node":"e1","epoch":1,"version":1}}` + "\n"
	)
	for _, c := range []struct{ name, history, fault string }{
		{"repeats", first + second + first + second + dump, ""},
		{"a marked gap", copied + dump, ""},
		{"a key that has ended", change(`"version":1,"keys":[{"key":"x","value":"","expires":"2030-01-01T00:00:00Z"}]`) + second + dump, ""},
		{"a key that the group lacks", change(`"version":1,"keys":[{"key":"x","value":""}]`) + second + dump, "the group doesn't"},
		{"a write that didn't commit", first + other + second, "two different"},
		{"a wrong value", first + other + dump, "not the group's"},
		{"an unmarked gap", second + dump, "marks no gap"},
		{"a high beginning after a restore", restore + high, ""},
		{"a high beginning with no restore", high, "marks no gap"},
		{"a high beginning with keys", restore + strings.Replace(high, `"reset"`, `"keys":[{"key":"x","value":""}],"reset"`, 1), "marks no gap"},
		{"a leap after the beginning", restore + first + high, "marks no gap"},
		{"disorder", copied + first, "after version 2"},
		{"a missing end", first + dump, "lacks version 2"},
		{"a missing delete", first + `{"dump":{"name":"kv/a","deleted":true}}`, "delete"},
		{"another write than was acknowledged", first + write, "at the version of this write"},
	} {
		path := filepath.Join(t.TempDir(), "history")
		if err := os.WriteFile(path, []byte(`{"header":{"format":1}}`+"\n"+c.history), 0o600); err != nil {
			t.Fatal(err)
		}
		report, err := Files(t.Context(), []string{path}, Options{MinAnswered: -1})
		if caught := report.Violations == 1 && report.Findings[0].Rule == Feed && strings.Contains(report.Findings[0].Detail, c.fault); err != nil || caught != (c.fault != "") {
			t.Errorf("%s gives %+v, %v", c.name, report.Findings, err)
		}
	}
}
