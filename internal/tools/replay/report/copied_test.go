package report

import (
	"testing"

	"tagalong/internal/service"
)

func TestTheLargestCauseOfCopiesComesFirst(t *testing.T) {
	c := Cluster{Snapshots: service.Snapshots{"patch": {Count: 9, Bytes: 10_000}, "new_seat": {Count: 2, Bytes: 1_500_000}}}
	if got, want := c.copied(), "1.50 MB in 2 new_seat, 0.01 MB in 9 patch"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
