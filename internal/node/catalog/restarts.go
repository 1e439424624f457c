package catalog

import (
	"strings"

	"tagalong/internal/member"
	"tagalong/internal/node/rollback"
	"tagalong/internal/wire"
)

// A node that starts on a disk with a past records that in the root, so that every peer which could know the disk to be old
// comes to say so. The record is a setting, which the root of any release can store.
const restartSettings = "restart/"

func (k *Catalog) restartSetting() settingRequest {
	return settingRequest{restartSettings + k.self.Name, wire.Encode(new(k.Guard.Restart()))}
}

func (k *Catalog) addRestart(e entry) {
	var latest rollback.Restart
	node, ok := strings.CutPrefix(e.Name, settingNames+restartSettings)
	switch {
	case !ok || wire.Decode(e.Value, &latest) != nil:
	case node == k.self.Name:
		k.restartKnown, k.restartVersion = latest.Run == k.Run, e.Version // an earlier run's request may come late
		if k.restartKnown {
			k.Guard.Published(e.Version)
		}
	default:
		k.Guard.Restarted(member.IDOf(node), latest)
	}
}

// RestartPublished is false while a peer that could expose this disk may have no way to know of the restart.
func (k *Catalog) RestartPublished() bool { return k.Fresh || k.restartKnown }
