package outbox

import (
	"strconv"
	"testing"
	"time"

	"tagalong/internal/node/state"
)

func TestMessagesUnderWayAreBoundedByTheirBytes(t *testing.T) {
	const message = 1 << 20
	for _, silent := range []bool{false, true} {
		d, begun := newDeliveries(1), 0
		for i := range mostDeliveries {
			to := state.Group("f/" + strconv.Itoa(i))
			if d.note(to, !silent, time.Second); d.roomFor(nil, time.Second) && d.roomAt(to, time.Second) {
				d.begin(to, message, time.Second)
				begun++
			}
		}
		if begun == 0 || begun*message > mostMessageBytes+message {
			t.Errorf("with silent %v, %d messages of 1 MiB are under way", silent, begun)
		}
	}
}
