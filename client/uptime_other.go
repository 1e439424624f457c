//go:build !linux && !darwin

package client

import "time"

var started = time.Now()

// uptime is Go's monotonic clock, which on Windows counts the time that the device has slept.
func uptime() time.Duration { return time.Since(started) }
