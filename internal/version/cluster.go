package version

import "fmt"

// Cluster numbers all that nodes tell each other, store, and give to clients to bring back.
// A cluster has one version, which only an operator raises. Whatever its release, a node writes only what that version has.
type Cluster uint64

// The versions at which this release works. The first two were 5 and 6, and disks from before those have formats 1 to 4.
const (
	Third  Cluster = 7
	Fourth Cluster = 8
	Fifth  Cluster = 9
)

// Range is the versions at which a release can work.
type Range struct {
	Oldest Cluster `json:"oldest"`
	Latest Cluster `json:"latest"`
}

func (r Range) String() string {
	if r.Oldest == r.Latest {
		return fmt.Sprint(r.Latest)
	}
	return fmt.Sprintf("%d to %d", r.Oldest, r.Latest)
}

// rehearsal is set by the linker, for a build that stands in for the next release in a test.
var rehearsal string

// Supported is this release's range.
func Supported() Range {
	r := Range{Oldest: Fourth, Latest: Fifth}
	if rehearsal != "" {
		r.Latest++
	}
	return r
}
