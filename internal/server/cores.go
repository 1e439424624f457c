package server

import (
	"runtime"
	"time"
)

// followCores keeps the crew to the cores that the process has, which a container's manager may change at any time.
func (l *life) followCores() {
	for going := true; going; going = sleep(l.ctx, 5*time.Second) {
		l.loop.Crew.SetCores(min(runtime.GOMAXPROCS(0), allowedCores()) - 1)
	}
}
