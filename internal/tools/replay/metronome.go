package replay

import (
	"sync/atomic"
	"time"

	"tagalong/internal/eager"
)

const (
	longestBeat = time.Millisecond
	// A message that is due between two beats reaches its socket at a whole multiple of this.
	uplinkTick = 100 * time.Microsecond
)

// beatFor divides the radio's way into whole beats, so that a call that is made on one is written on another.
func beatFor(radio time.Duration) time.Duration {
	const fewest = 6
	way := radio / 2
	return max(way/max((way+longestBeat-1)/longestBeat, fewest), uplinkTick)
}

// metronome wakes the generator once a beat for all that is due, since waking costs more than a call does.
// It writes what has reached the entries, has the sockets read, and lets the phones act.
type metronome struct {
	beat    time.Duration
	alarm   *alarm
	sockets *eager.Poller             // nil on a system that has none, where each socket wakes its reader
	polled  atomic.Pointer[time.Time] // the sockets have been told of all that came before this
	airs    atomic.Pointer[[]*air]
	unread  unread
}

func newMetronome(radio time.Duration) (*metronome, error) {
	alarm, err := newAlarm()
	if err != nil {
		return nil, err
	}
	m := &metronome{beat: beatFor(radio), alarm: alarm}
	m.sockets, _ = eager.NewPoller()
	m.polled.Store(new(time.Now()))
	go m.keepTime()
	return m, nil
}

// startAt gives so many airs, whose clock starts on a beat.
func (m *metronome) startAt(start time.Time, silentFrom time.Duration, count int) []*air {
	airs := make([]*air, count)
	for i := range airs {
		airs[i] = newAir(start, m.beat, silentFrom)
	}
	m.airs.Store(&airs)
	return airs
}

func (m *metronome) keepTime() {
	var airs []*air
	var ready []eager.Ready
	start := time.Now()
	for wake, nextBeat := start, start; m.alarm.sleep(time.Until(wake)); {
		if opened := m.airs.Load(); opened != nil {
			airs, start = *opened, (*opened)[0].start
		}
		now := time.Now()
		onBeat := !now.Before(nextBeat)
		nextBeat = start.Add(following(now.Sub(start), m.beat))
		wake = nextBeat
		for _, a := range airs {
			if due := a.transmit(now.Sub(start) + m.beat/2); due < wake.Sub(start)-uplinkTick {
				wake = start.Add(following(due, uplinkTick))
			}
		}
		if !onBeat {
			continue
		}
		if m.sockets != nil {
			ready = m.sockets.Poll(ready[:0])
		}
		for _, socket := range ready {
			socket.Tell()
		}
		m.unread.wakeSome()
		m.polled.Store(new(now))
		for _, a := range airs {
			ring(a.bell)
		}
	}
}

// following gives the first multiple of a step after a time, which may be negative.
func following(at, step time.Duration) time.Duration { return at + step - (at%step+step)%step }

// ring wakes whoever waits for a bell, or next does.
func ring(bell chan<- struct{}) {
	select {
	case bell <- struct{}{}:
	default:
	}
}

func (m *metronome) stop() {
	if m.alarm.close(); m.sockets != nil {
		m.sockets.Close()
	}
}
