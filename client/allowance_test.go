package client

import (
	"testing"
	"time"

	"tagalong/internal/api/record"
)

func TestOnlySteadyProgressBringsBackTheBoundOnSilence(t *testing.T) {
	const upload = 10 * pieceBytes
	var a allowance
	asked := time.Now()
	want := func(when string, heardAfter time.Duration, bytes int) {
		t.Helper()
		if got := a.excuses(upload, asked.Add(heardAfter)); got != bytes {
			t.Errorf("%s, it excuses %d bytes, want %d", when, got, bytes)
		}
	}
	a.noteDropped(100, asked)
	want("after a drop beside a small call", time.Second, pieceBytes)
	a.noteDropped(upload, asked)
	want("on a connection that has been silent since the drop", -time.Second, pieceBytes)
	a.noteHeard(record.Pong, record.Progress)
	want("after one Progress", time.Second, upload)
	a.noteHeard(record.Progress, record.Progress)
	want("after two", time.Second, pieceBytes)
}
