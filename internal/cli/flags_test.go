package cli

import (
	"io"
	"strings"
	"testing"
)

func TestNoFlagTakesZeroForItsDefault(t *testing.T) {
	for command, flags := range map[string]string{
		"token": "ttl", "call": "timeout", "changes": "reader readers", "node": "cores memory-mib", "found": "cores memory-mib", "city": "link-mbit",
		"replay": "players rate duration speedup group-bytes moves-per-minute radio radio-p99 outage-share outage-min outage-max capacity min-answered sample repair-wait",
	} {
		for name := range strings.FieldsSeq(flags) {
			root := newRoot()
			root.SetArgs([]string{command, "--" + name, "0"})
			root.SetOut(io.Discard)
			if err := root.Execute(); err == nil || !strings.Contains(err.Error(), "must be above 0") {
				t.Errorf("%s --%s 0 gives %v", command, name, err)
			}
		}
	}
}
