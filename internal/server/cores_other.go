//go:build !linux

package server

import "runtime"

func allowedCores() int { return runtime.NumCPU() }
