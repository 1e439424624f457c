// Package version names the running build, and the cluster versions at which it can work.
package version

import (
	"cmp"
	"runtime/debug"
)

// packaging/release.sh sets these.
var release, commit string

// Commit is the one that the binary was built from, with "-dirty" after any change. It is "unknown" if the go command was kept from stamping it.
func Commit() string {
	info, _ := debug.ReadBuildInfo()
	return cmp.Or(commit, stampedCommit(info), "unknown")
}

func stampedCommit(info *debug.BuildInfo) (revision string) {
	if info == nil {
		return ""
	}
	var dirty string
	for _, s := range info.Settings {
		if s.Key == "vcs.revision" {
			revision = s.Value
		} else if s.Key == "vcs.modified" && s.Value == "true" {
			dirty = "-dirty"
		}
	}
	return revision + dirty
}

// String is the release, or else the commit that the go command stamped into the binary.
func String() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
