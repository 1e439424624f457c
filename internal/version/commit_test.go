package version

import (
	"runtime/debug"
	"testing"
)

func TestTheCommitIsReadFromTheStampOfTheGoCommand(t *testing.T) {
	for modified, want := range map[string]string{"false": "abc123", "true": "abc123-dirty"} {
		info := &debug.BuildInfo{Settings: []debug.BuildSetting{{Key: "vcs.modified", Value: modified}, {Key: "vcs.revision", Value: "abc123"}}}
		if got := stampedCommit(info); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
