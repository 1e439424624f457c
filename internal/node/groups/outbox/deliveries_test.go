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
			if d.note(to, !silent, time.Second); d.roomFor(nil, time.Second) && d.roomAt(want{to: to}, time.Second) {
				d.begin(want{to: to}, message, time.Second)
				begun++
			}
		}
		if begun == 0 || begun*message > mostMessageBytes+message {
			t.Errorf("with silent %v, %d messages of 1 MiB are under way", silent, begun)
		}
	}
}

func TestHungEndpointsLeaveRoomForAnother(t *testing.T) {
	for _, body := range []int{10, 120_000} {
		d := newDeliveries(1)
		for n := range 12 {
			to := state.Group("$http/" + strconv.Itoa(n))
			if !d.roomAt(want{to: to}, 0) && n < 10 {
				t.Fatalf("%d endpoints with bodies of %d bytes leave no room", n, body)
			}
			for d.roomAt(want{to: to}, 0) {
				d.begin(want{to: to}, body, 0)
			}
		}
		if all := d.toEndpoints; all.taken > mostDeliveries || all.bytes > mostMessageBytes+body {
			t.Errorf("under way: %+v", all)
		}
	}
}
