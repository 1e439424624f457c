package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tagalong/internal/env"
)

func TestASnapshotIsCrowdedWhileOthersKeepManyRetiredLayers(t *testing.T) {
	s := newRig(t, vfs.NewMem(), "store")
	defer s.mustClose(t)
	var open []env.Snapshot
	for i := range pinnedLayers + 2 {
		open = append(open, s.Snapshot(), s.Snapshot())
		if crowded := open[len(open)-1].Crowded(); crowded != (i > pinnedLayers) {
			t.Errorf("beside %d retired layers, crowded is %v", i, crowded)
		}
		s.Set([]byte("d"), make([]byte, s.layerBytes*9/10))
		s.sync()
		s.retire(false)
		s.endRetirement(true)
	}
	for _, early := range open[:4] {
		early.Close()
	}
	if s.Snapshot().Crowded() {
		t.Error("closed snapshots still count")
	}
}
