package catalog

import (
	"strings"

	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/wire"
)

// The founder is at first the root's only voter, so no peer's word stands between a copy of its folder and a quorum.
// Until it has grown, the root therefore only lets nodes join, and what it lacks is not known to be absent.

// FormsCluster reports whether a call to the root is needed for it to grow.
func FormsCluster(c *route.Call) bool {
	switch c.Method {
	case settingMethod:
		var setting settingRequest
		return fromJSON(c.Argument, &setting) && strings.HasPrefix(setting.Name, restartSettings)
	case directory.Get, directory.Publish:
		var request directory.Request
		return wire.Decode(c.Argument, &request) == nil && request.Group == directory.Root
	}
	return c.Method == joinMethod || c.Method == sinceMethod || c.Method == raiseVersionMethod
}

// Unformed reports whether the last read of the root was answered by a founder that is its only voter.
func (k *Catalog) Unformed() bool { return k.rootIsAlone && !mutant.On("founder alone is believed") }
