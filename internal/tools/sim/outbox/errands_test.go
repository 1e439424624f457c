package outbox

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/knownbug"
	"tagalong/internal/outbound"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func TestARegionalThatStallsJustAfterItsGroupsWordKeepsTheRequestsOrder(t *testing.T) {
	t.Parallel()
	var order []string
	stage.PlayOnce(t, stage.Posting, atStore(func(s *store) {
		s.Service = func(r *outbound.Request) (outbound.Response, time.Duration) {
			order = append(order, r.Key)
			return outbound.Response{Status: 200, Body: r.Body}, ms
		}
		openStore(s.Stage)
		s.ask()
		s.Pass(time.Second)
		gateway := gateway(s.Stage)
		question := s.Delay(gateway, s.Owner, wire.Call, s.ask)
		resume := s.Once(gateway.Pause())
		question()
		s.ask()
		s.Within(sim.ProgressWithin, func() bool { return len(order) == 3 })
		resume()
		s.Pass(time.Second)
	}))
	knownbug.Shows(t, "stalled-regional-repeats-request-late", func() error {
		if len(order) > 3 {
			return fmt.Errorf("the service has had %v", order)
		}
		return nil
	})
}
