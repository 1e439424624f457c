package feed

import (
	"slices"
	"time"

	"tagalong/internal/function"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

// A Policy says what a function's feed keeps: the operator's settings, and the readers that its code names.
type Policy struct {
	Catalog uint64 // the version that it is from. Zero before cluster version 8, when there is only the default
	Bytes   uint64
	Keep    time.Duration
	Readers []string
	Dropped []string

	OwnBytes uint64 // the most that a shard holds itself
}

func (p Policy) shardBytes() uint64 { return p.Bytes / service.FeedShards }

// Policies gives a function's.
type Policies func(function string) Policy

// Catalog is what policies are made from.
type Catalog interface {
	Version() version.Cluster
	Current(function string) *function.Deployment
	Versions(function string) []function.Deployment
	Setting(name string) []byte
}

// NewPolicies is for one lane. It reads a policy again only when the catalog has changed.
func NewPolicies(catalog Catalog, catalogVersion func() uint64, ownBytes uint64) Policies {
	known, knownAt := map[string]Policy{}, uint64(0)
	return func(function string) Policy {
		if at := catalogVersion(); at != knownAt {
			known, knownAt = map[string]Policy{}, at
		}
		p, ok := known[function]
		if ok {
			return p
		}
		settings := service.ReadFeedSettings(catalog.Setting(service.FeedSetting(function)))
		p = Policy{Bytes: settings.MaxBytes, Keep: time.Duration(settings.KeepSeconds) * time.Second, Dropped: settings.Dropped, OwnBytes: ownBytes}
		if d := catalog.Current(function); d != nil && catalog.Version() >= version.Fourth {
			p.Catalog, p.Readers = knownAt, d.Manifest.FeedReaders
		}
		if catalog.Version() >= version.Fifth {
			p.Dropped = stillDropped(settings, catalog.Versions(function))
		}
		known[function] = p
		return p
	}
}

// stillDropped leaves out each reader whose name a later version has lacked. If it comes back, it is a new reader.
// A drop with no version may be as old as the name.
func stillDropped(settings service.FeedSettings, versions []function.Deployment) []string {
	return slices.DeleteFunc(settings.Dropped, func(reader string) bool {
		named := false
		for _, d := range versions[min(max(settings.DroppedUnder[reader], 1)-1, uint64(len(versions))):] {
			if slices.Contains(d.Manifest.FeedReaders, reader) {
				named = true
			} else if named {
				return true
			}
		}
		return false
	})
}
