package copies

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func TestAnExportHasASavedLeftoverWrite(t *testing.T) {
	t.Parallel()
	stage.Shows(t, "backup-lacks-saved-leftover-write", func(s *stage.Stage) (broken error) {
		holdersCantPush := func(s *stage.Stage) {
			for _, holder := range []*sim.Machine{s.D, s.A} {
				s.Drop(holder, stage.Anyone, wire.Call, wire.Held, wire.Flush)
			}
		}
		startStored(stage.Testdata("leftovers.gob.gz"), holdersCantPush, func(l leftovers) {
			l.back()
			l.Pass(10 * time.Second) // in which they vouch for the owner's disk
			l.Isolate(l.D, l.A)
			l.Pass(10 * time.Second)
			archive := l.group("early").Export()
			if contents := string(sim.Encode(archive.Contents(time.Time{}))); !strings.Contains(contents, `"count":8`) {
				broken = fmt.Errorf("a bump to 8 was answered as saved, and the export has %s", contents)
			}
		})(s)
		return broken
	})
}
