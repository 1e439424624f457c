package api

import (
	"errors"
	"strconv"
	"testing"

	"tagalong/internal/knownbug"
)

func TestNoCrowdOfPlayersFillsTheRoomForCalls(t *testing.T) {
	b := budget{limit: 24 << 20} // as at 256 MiB
	calls := func(name string) stakeholder { return stakeholder{payer: payer{role: player, name: name}} }
	for size := 1 << 20; size >= socketCallBytes; size /= 2 {
		for i := range 200 {
			for b.take(calls(strconv.Itoa(i)), size) {
			}
		}
	}
	knownbug.Shows(t, "crowd-of-players-fills-room-for-calls", func() error {
		if !b.take(calls("modest"), httpCallBytes) {
			return errors.New("a player that holds nothing is refused")
		}
		return nil
	})
}
