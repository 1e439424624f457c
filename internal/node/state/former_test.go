package state

import (
	"strconv"
	"strings"
	"testing"

	"tagalong/internal/function"
)

func TestFormerValuesAreForgottenInParts(t *testing.T) {
	g := newCausalGroup(1)
	for i := range 40 {
		g.apply(0, function.Effect{Op: function.Put, Key: strconv.Itoa(i) + strings.Repeat("k", 100_000)})
	}
	g.header.Position.Seq = g.sites[0].stream
	g.change(func(d *Draft) { d.KeepFormer(2) })
	for writes := 0; MigratedTo(g.keys, 1) != 0; writes++ {
		g.change(func(d *Draft) {
			if d.Seal(g.sites[0].stream); Size(d.Changes()) > partBytes+1000 || writes > 5 {
				t.Fatalf("write %d has %d bytes", writes, Size(d.Changes()))
			}
		})
	}
	if left := under(g.keys, formerKeys); len(left) > 0 {
		t.Errorf("%d former values are left", len(left))
	}
}
