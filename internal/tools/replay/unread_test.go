package replay

import (
	"testing"
	"time"
)

func TestNewsForACrowdIsReadByDegreesButAtOnceByAPhoneThatCalls(t *testing.T) {
	m, l := new(metronome), new(lane)
	m.polled.Store(new(time.Now()))
	l.air.Store(new(air))
	sockets := make([]*socket, 3*unawaitedPerBeat)
	for i := range sockets {
		sockets[i] = &socket{metronome: m, phone: &phone{lane: l}, readable: make(chan time.Time, 1)}
		sockets[i].Readable(false)
	}
	last := len(sockets) - 1
	sockets[last].phone.busy.Add(1)
	for beat := 1; beat <= 3; beat++ {
		m.unread.wakeSome()
		for i, s := range sockets {
			if woken := len(s.readable) > 0; woken != (i < beat*unawaitedPerBeat || i == last) {
				t.Fatalf("after beat %d, socket %d is woken: %v", beat, i, woken)
			}
		}
	}
}
