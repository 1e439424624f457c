package index

import (
	"testing"

	"tagalong/internal/node/state"
)

// An index may answer with no read of the keys.
func TestAQueryLeavesAFootprintIncomplete(t *testing.T) {
	c, footprint := newRig(1, 1<<20).within(1, nil), &state.Footprint{Room: 1 << 20}
	c.values.Footprint = footprint
	if c.Leaders(c.span("p/"), 0, 3); footprint.Room >= 0 {
		t.Fatal("its run would be taken to depend on no key")
	}
}
