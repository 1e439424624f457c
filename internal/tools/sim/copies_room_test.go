package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

// overfill has a far site write just after the owner has, and reports a group that ends past its limit.
func overfill(t *testing.T, atOwner, atSite int) (err error) {
	playOnce(t, causal, func(s *stage) {
		g := s.farAt(s.c)
		put := func(at *machine, key string, bytes int) *call.Error {
			req := invoking(g.Group, "put", `{"key":"`+key+`","value":"`+strings.Repeat("x", bytes)+`"}`, "")
			return s.callAt(at, req).Err
		}
		for i := range 8 {
			s.mustWork(put(s.owner, fmt.Sprint(i), (call.MaxGroupBytes-1_000_000)/8))
		}
		s.pass(2 * time.Second)
		s.after(300*ms, s.hold(anyone, s.c, wire.Update))
		s.mustWork(put(s.owner, "near", atOwner))
		_ = put(s.c, "far", atSite)
		s.pass(3 * time.Second)
		if bytes := s.owner.disk.voterOf(g.Group).Header.Bytes; bytes > call.MaxGroupBytes {
			err = fmt.Errorf("the group has %d bytes", bytes)
		}
	})
	return err
}

func TestAFarSitesWriteKeepsToTheLimitOfAGroupThatHasJustBeenFilled(t *testing.T) {
	t.Parallel()
	if err := overfill(t, 990_000, 30_000); err != nil {
		t.Error(err)
	}
}
