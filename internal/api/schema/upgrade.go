package schema

import "tagalong/internal/version"

// ClusterVersion is the body that finishes an upgrade.
type ClusterVersion struct {
	Version version.Cluster `json:"version"`
	Barred  []string        `json:"barred,omitempty"` // nodes that are left behind, until they run a release that has that version
}
