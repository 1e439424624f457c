package outbox

import (
	"strconv"
	"testing"
	"time"

	"tagalong/internal/node/state"
)

func TestLettersUnderWayAreBoundedByTheirBytes(t *testing.T) {
	const letter = 1 << 20
	for _, silent := range []bool{false, true} {
		d, begun := newDeliveries(1), 0
		for i := range mostDeliveries {
			to := state.Group("f/" + strconv.Itoa(i))
			if d.note(to, !silent, time.Second); d.roomFor(nil, time.Second) && d.roomAt(to, time.Second) {
				d.begin(to, letter, time.Second)
				begun++
			}
		}
		if begun == 0 || begun*letter > mostLetterBytes+letter {
			t.Errorf("with silent %v, %d letters of 1 MiB are under way", silent, begun)
		}
	}
}
