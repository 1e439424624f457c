//go:build race

package sim

import "runtime"

// racing has every node with lanes take detached turns, and shows the race detector each as concurrent with all that happens until its return.
// So it finds the races that threads could have, in runs that replay exactly.
const racing = true

// beside runs a turn to its end on another goroutine. The detector hears that it has ended only at join.
func beside(turn func()) (join func()) {
	ended, joined := make(chan any, 1), make(chan struct{})
	go func() {
		defer func() {
			failure := recover()
			close(joined)
			runtime.RaceDisable()
			ended <- failure
			runtime.RaceEnable()
		}()
		turn()
	}()
	runtime.RaceDisable()
	failure := <-ended
	runtime.RaceEnable()
	if failure != nil {
		panic(failure)
	}
	return func() { <-joined }
}
