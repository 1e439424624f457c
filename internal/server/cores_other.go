//go:build !linux

package server

import (
	"runtime"
	"time"
)

func allowedCores() int { return runtime.NumCPU() }

func idleTime() time.Duration { return 0 }
