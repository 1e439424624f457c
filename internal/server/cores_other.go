//go:build !linux

package server

import (
	"runtime"
	"time"
)

func allowedCores() int { return runtime.NumCPU() }

func idleTime() (idle time.Duration, known bool) { return 0, false }
