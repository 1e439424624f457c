package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/function"
)

func TestADeployWarnsOfLocalWritesWithNoPrefix(t *testing.T) {
	for _, c := range []struct {
		manifest function.Manifest
		warns    bool
	}{
		{function.Manifest{LocalWrites: true}, true},
		{function.Manifest{LocalWrites: true, LocalKeys: "p/"}, false},
		{function.Manifest{}, false},
	} {
		var warnings strings.Builder
		cmd := new(cobra.Command)
		cmd.SetOut(io.Discard)
		cmd.SetErr(&warnings)
		err := printDeployment(cmd, client.Deployment{Name: "presence", Manifest: c.manifest}, false)
		if err != nil || strings.Contains(warnings.String(), "LocalKeys") != c.warns {
			t.Errorf("%+v gives %q, %v", c.manifest, warnings.String(), err)
		}
	}
}
