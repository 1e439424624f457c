package state

import (
	"testing"

	"tagalong/internal/wire"
)

func TestAHeaderKeepsItsDates(t *testing.T) {
	for _, millis := range []int64{0, -5, 1_799_000_000_123, 99_000_000_000_000} {
		var read Header
		wire.MustDecode(wire.Encode(&Header{TakenAt: InstantOf(millis), WrittenAt: SecondOf(millis)}), &read)
		if read.TakenAt.UnixMilli() != millis || read.WrittenAt != SecondOf(millis) || read.WrittenAt == 0 {
			t.Errorf("%d came back as %d and %d", millis, read.TakenAt.UnixMilli(), read.WrittenAt)
		}
	}
}
