package function

import "slices"

// Append adds a function's next version to its earlier ones.
func Append(versions []Deployment, next Deployment) []Deployment {
	next.rollsBackTo = uint64(slices.IndexFunc(versions, func(d Deployment) bool { return d.Code == next.Code }) + 1)
	next.lastHook = 0
	if len(versions) > 0 {
		last := &versions[len(versions)-1]
		if slices.Equal(last.Manifest.Migrations, next.Manifest.Migrations) {
			next.Manifest.Migrations = last.Manifest.Migrations // every node keeps all versions
		}
		next.lastHook = last.lastHook
		shareMethods(versions)
	}
	if next.HasHook() {
		next.lastHook = next.Version
	}
	next.hooks = hooksOf(versions, &next)
	if n := len(versions); n > 0 && versions[n-1].Code == next.Code && (versions[n-1].Stage != nil || next.Stage != nil) {
		next.hooks = versions[n-1].hooks // its code has stayed, and not come back
	}
	return append(versions, next)
}
