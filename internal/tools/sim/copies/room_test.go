package copies

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// overfill has a far site write just after the owner has, and reports a group that ends past its limit.
func overfill(t *testing.T, atOwner, atSite int) (err error) {
	stage.PlayOnce(t, stage.Causal, func(s *stage.Stage) {
		g := s.FarAt(s.C)
		put := func(at *sim.Machine, key string, bytes int) *call.Error {
			req := stage.Invoking(g.Group, "put", `{"key":"`+key+`","value":"`+strings.Repeat("x", bytes)+`"}`, "")
			return s.CallAt(at, req).Err
		}
		for i := range 8 {
			s.MustWork(put(s.Owner, fmt.Sprint(i), (call.MaxGroupBytes-1_000_000)/8))
		}
		s.Pass(2 * time.Second)
		s.After(300*ms, s.Hold(stage.Anyone, s.C, wire.Update))
		s.MustWork(put(s.Owner, "near", atOwner))
		_ = put(s.C, "far", atSite)
		s.Pass(3 * time.Second)
		if bytes := s.Owner.Disk.VoterOf(g.Group).Header.Bytes; bytes > call.MaxGroupBytes {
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
