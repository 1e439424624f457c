package trials

import (
	"encoding/hex"
	"fmt"
	"runtime/debug"
	"strings"
	"sync"
)

// RunTogether shares trials, in hex and apart by spaces, among goroutines whose heap is so small that it is collected all the time.
func RunTogether(batch string) (string, error) {
	const workers = 4
	all := strings.Fields(batch)
	reports := make([]string, len(all))
	debug.SetGCPercent(1)
	var done sync.WaitGroup
	done.Add(workers)
	for worker := range workers {
		go func() {
			defer done.Done()
			for i := worker; i < len(all); i += workers {
				trial, _ := hex.DecodeString(all[i])
				reports[i] = Run(trial)
			}
		}()
	}
	done.Wait()
	var stats debug.GCStats
	if debug.ReadGCStats(&stats); stats.NumGC < workers {
		return "", fmt.Errorf("the collector ran only %d times", stats.NumGC)
	}
	return strings.Join(reports, ""), nil
}
