package function

import (
	"slices"
	"time"
)

// Append adds a function's next version to its earlier ones.
func Append(versions []Deployment, next Deployment) []Deployment {
	next.placeAfter(versions)
	if len(versions) > 0 {
		if last := &versions[len(versions)-1]; slices.Equal(last.Manifest.Migrations, next.Manifest.Migrations) {
			next.Manifest.Migrations = last.Manifest.Migrations // every node keeps all versions
		}
		shareMethods(versions)
	}
	return append(versions, next)
}

// placeAfter works out what follows from the versions before.
func (d *Deployment) placeAfter(versions []Deployment) {
	n := len(versions)
	d.rollsBackTo = uint64(slices.IndexFunc(versions, func(earlier Deployment) bool { return earlier.Code == d.Code }) + 1)
	if d.lastHook = 0; d.HasHook() {
		d.lastHook = d.Version
	} else if n > 0 {
		d.lastHook = versions[n-1].lastHook
	}
	d.hooks = hooksOf(versions, d)
	if n > 0 && versions[n-1].Code == d.Code && (versions[n-1].Stage != nil || d.Stage != nil) {
		d.hooks = versions[n-1].hooks // its code has stayed, and not come back
	}
}

// FirstComplete gives the first version that named a reader of its feed, or nil.
func FirstComplete(versions []Deployment) *Deployment {
	for i := range versions {
		if len(versions[i].Manifest.FeedReaders) > 0 {
			return &versions[i]
		}
	}
	return nil
}

// ReaderGrace is how long after the FirstComplete version a write may still go unreported, with no gap. That deploy isn't over until every node
// has heard of it, or for twice as long.
const ReaderGrace = 10 * time.Second
