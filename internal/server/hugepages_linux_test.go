package server

import (
	"runtime"
	"testing"
	"time"
)

func TestHugePagesAreMadeOneAtATimeUntilToldToStop(t *testing.T) {
	defer runtime.KeepAlive(make([]byte, 8*hugePageBytes))
	const want = 3
	pages := 0
	if useHugePages(func(time.Duration) bool { pages++; return pages < want }); pages != want {
		t.Errorf("it rested %d times, want %d", pages, want)
	}
}
