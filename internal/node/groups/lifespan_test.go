package groups

import (
	"testing"
	"time"

	"tagalong/internal/function"
	"tagalong/internal/node/state"
)

func TestALifeThatNamesNoVersionEndsLateInDoubt(t *testing.T) {
	for _, c := range []struct {
		name           string
		spans          []time.Duration
		writer, hooked uint64
		want           time.Duration
	}{
		{"the first life span came later", []time.Duration{0, 5}, 2, 0, 5},
		{"it was imported from code that had none", []time.Duration{0, 5}, 1, 0, 5},
		{"it was written under the shorter", []time.Duration{9, 5}, 2, 0, 5},
		{"it was not written since", []time.Duration{9, 5}, 1, 0, 9},
		{"it may only have been migrated", []time.Duration{9, 5, 5}, 3, 3, 9},
		{"one version since had none", []time.Duration{9, 0, 5}, 1, 0, 0},
		{"its date may be that of a span which was taken away", []time.Duration{9, 0, 5}, 3, 0, 0},
	} {
		versions := make([]function.Deployment, len(c.spans))
		for i, span := range c.spans {
			versions[i].Manifest.Lifespan = span
		}
		if c.hooked != 0 {
			versions[c.hooked-1].Manifest.Methods = map[string]function.Method{function.MigrateMethod: {}}
		}
		if got := function.LifespanSince(versions, lastWritten(state.Life{}, &state.Header{FunctionVersion: c.writer}, versions)); got != c.want {
			t.Errorf("%s: the span is %d, not %d", c.name, got, c.want)
		}
	}
}
