//go:build !linux

package server

import (
	"runtime"
	"time"
)

func allowedCores() int { return runtime.NumCPU() }

func idleTime() (idle, stolen time.Duration) { return 0, 0 }
