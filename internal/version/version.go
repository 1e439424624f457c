// Package version names the running build, and the cluster versions at which it can work.
package version

import "runtime/debug"

// release is set by packaging/release.sh.
var release string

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
