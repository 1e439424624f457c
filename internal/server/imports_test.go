package server

import (
	"strings"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/tools/project"
	"tagalong/internal/version"
)

func TestANewImportWaitsForItsVersion(t *testing.T) {
	t.Parallel()
	c := planCluster(t) // it deploys the samples, which have the same SDK and don't rank
	for _, b := range c.boxes() {
		b.cfg.Self.Versions = version.Range{Oldest: version.First, Latest: version.First}
	}
	c.found()
	built := must(project.Build(t.Context(), "../../examples/lanternfield/backend/go/score"))
	if _, err := c.e1.admin(c.AdminToken).Deploy(t.Context(), "board", built.Module, ""); !hasCode(err, call.Conflict) || !strings.Contains(err.Error(), "upgrade finish") {
		t.Errorf("a module that ranks gave %v", err)
	}
}
