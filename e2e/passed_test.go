package e2e

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestAnEdgeGivesUpOnARegionalThatIsPausedInARequest(t *testing.T) {
	c := up(t)
	c.MustCall("e1", "kv/held", "add", addOne)
	c.Fault("kill", "e4") // so the rotation waits
	var asking sync.WaitGroup
	asking.Go(func() {
		r := c.Do("e1", http.MethodPost, "/v1/credentials/certificates/rotate", "")
		if r.Status != http.StatusGatewayTimeout || r.Applied != "unknown" {
			t.Errorf("a request with no timeout gets %v", r)
		}
	})
	time.Sleep(3 * time.Second)
	paused := make(chan struct{})
	for range 8 {
		asking.Go(func() {
			for {
				r := c.Do("e1", http.MethodPut, "/v1/groups/kv/held/hold", `{"for_ms":0}`, "Tagalong-Timeout-Ms", "1000")
				if r.Status == 0 || strings.Contains(r.Detail, "closed") {
					t.Errorf("a request outlasts its timeout: %v", r)
				}
				select {
				case <-paused:
					return
				default:
				}
			}
		})
	}
	c.Fault("pause", "r1", "r2", "r3")
	close(paused)
	asking.Wait()
	c.Fault("resume", "r1", "r2", "r3")
}
