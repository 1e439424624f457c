// Package member describes the nodes of a cluster.
package member

import (
	"errors"
	"hash/fnv"
	"math"
	"regexp"

	"tagalong/internal/version"
)

// ID stands for a node's name in messages and on disk. A cluster refuses a name whose ID is taken.
type ID uint32

// IDOf gives the ID of a name. It is never zero.
func IDOf(name string) ID {
	h := fnv.New32a()
	_, _ = h.Write([]byte(name))
	return ID(max(h.Sum32(), 1))
}

// A name is also a folder, a certificate's subject and an item of a comma-separated list.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// CheckName refuses what can't be a node's name.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return errors.New(`name must be 1 to 63 letters, digits, ".", "_" or "-", and start with a letter or digit`)
	}
	return nil
}

// Kind is a node's role.
type Kind string

// The kinds of node.
const (
	Edge     Kind = "edge"
	Regional Kind = "regional"
)

// Profile is what a node is told about itself.
type Profile struct {
	Name      string  `json:"name"`
	Kind      Kind    `json:"kind"`
	Metro     string  `json:"metro"`
	Domain    string  `json:"domain"`
	Lat       float64 `json:"lat"`
	Lon       float64 `json:"lon"`
	Cores     int     `json:"cores"`
	MemoryMiB int     `json:"memory_mib"`
	Address   string  `json:"address"` // for peers
	URL       string  `json:"url"`     // for clients

	Versions version.Range `json:"versions,omitzero"` // of the release that it runs
}

// Standing is how far a node takes part.
type Standing string

// A draining node gives its voters away. A removed node's disk no longer counts.
const (
	Active   Standing = "active"
	Draining Standing = "draining"
	Removed  Standing = "removed"
	// RemovedDrained is only ever asked for. It is Removed, for a node that has said that its drain is over.
	RemovedDrained Standing = "removed drained"
)

// Member is a node as the cluster records it.
type Member struct {
	Profile
	ID          ID       `json:"id"`
	Incarnation uint32   `json:"incarnation"` // rises with each new disk
	DiskID      uint64   `json:"disk_id"`
	Standing    Standing `json:"standing"`
	Revision    uint32   `json:"revision"` // rises with each change of standing
	// HandedOver is the last incarnation that was removed with nothing left on its disk.
	HandedOver uint32 `json:"handed_over,omitempty"`
	// Vacated is the last that was removed after the root had recorded the end of its drain.
	Vacated uint32 `json:"vacated,omitempty"`
	// Bit n of these is about the incarnation that is n before Vacated: whether it was removed so too, and whether it was also closed to minted names.
	VacatedBefore uint32 `json:"vacated_before,omitempty"`
	Closed        uint32 `json:"closed,omitempty"`
	// GivenUpAt is when a regional's disk was last retired without a drain, in Unix milliseconds. It is zero before version.Fifth.
	GivenUpAt int64 `json:"given_up_at,omitempty"`
}

// Kilometres is the great-circle distance between two points.
func Kilometres(lat1, lon1, lat2, lon2 float64) float64 {
	const radians, earthRadiusKm = math.Pi / 180, 6371
	a := math.Sin((lat2 - lat1) * radians / 2)
	b := math.Sin((lon2 - lon1) * radians / 2)
	return 2 * earthRadiusKm * math.Asin(math.Sqrt(min(1, a*a+math.Cos(lat1*radians)*math.Cos(lat2*radians)*b*b)))
}

// SpareBytes is the memory that a node's parts take their shares of: its budget, less what it needs at rest.
func (p Profile) SpareBytes() int64 {
	const restingMiB = 64
	return int64(max(p.MemoryMiB-restingMiB, restingMiB)) << 20
}

// CacheBytes is what the caches of groups and keys take their shares of. A node keeps three modules open however small it is.
// Those take more than their third of the smallest nodes' SpareBytes, and only the caches can make up for that.
func (p Profile) CacheBytes() int64 {
	const modulesBytes = 32 << 20
	spare := p.SpareBytes()
	return spare - max(3*modulesBytes-spare, 0)
}
