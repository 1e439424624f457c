package catalog

import (
	"time"

	"tagalong/internal/service"
)

// A load that keeps failing, as on a full disk, is dear. So one that no call asks for is repeated ever less often.
const longestReloadAfter = 30 * time.Second

// Unloadable reports whether the last try to load a module has failed.
func (k *Catalog) Unloadable(module string) bool {
	l := k.loads[module]
	return l != nil && l.failed != nil
}

// LoadFailures lists the functions whose current version the node can't load.
func (k *Catalog) LoadFailures() (failures []service.LoadFailure) {
	for name, module := range k.currentModules {
		if k.Unloadable(module) {
			failures = append(failures, service.LoadFailure{Function: name, Cause: k.loads[module].failed.Error()})
		}
	}
	return failures
}

// reload finds out when the cause of a failure has gone. No call would: the node has handed on the groups.
func (k *Catalog) reload() {
	if k.Now() < k.reloadAt {
		return
	}
	k.reloadAt = k.Now() + reloadAfter
	for _, module := range k.currentModules {
		if l := k.loads[module]; k.Unloadable(module) && k.Now() >= l.retryAt+min(l.retryAt-l.failingSince, longestReloadAfter) {
			_, _ = k.Loaded(module)
		}
	}
}
