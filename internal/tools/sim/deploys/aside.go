package deploys

import (
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func mustName(s *stage.Stage, err *call.Error, m *sim.Machine) {
	if err == nil || err.MaybeApplied || !strings.Contains(err.Detail, m.Name) {
		s.Failf("with %s out, the command gives %+v", m.Name, err)
	}
}
