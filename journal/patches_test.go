package journal

import (
	"strings"
	"testing"
)

func TestEachExperimentsPatchSaysWhatItAppliesTo(t *testing.T) {
	list := read(t, "../experiments/README.md")
	for _, path := range glob(t, "../experiments/*/*.patch") {
		if patch := strings.TrimPrefix(path, "../experiments/"); !strings.Contains(list, "| `"+patch+"` |") {
			t.Errorf("experiments/README.md doesn't give the commit that %s applies to", patch)
		}
	}
}
