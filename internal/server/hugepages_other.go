//go:build !linux

package server

import "time"

func useHugePages(func(took time.Duration) bool) {}
