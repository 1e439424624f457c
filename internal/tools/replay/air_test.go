package replay

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/tools/replay/report"
)

func airSince(t *testing.T, ago time.Duration) *air {
	m, err := newMetronome(12 * time.Millisecond)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(m.stop)
	return m.startAt(time.Now().Add(-ago), unset, 1)[0]
}

func TestAPhoneHearsNothingBeforeItsTime(t *testing.T) {
	const ms = time.Millisecond
	a := airSince(t, time.Second) // so the phones are a second behind
	if a.mostBehind < report.Deadline {
		t.Errorf("a phone that is %v behind, and could still be on time, hears answers early", a.mostBehind)
	}
	a.mostBehind = time.Hour
	p, never := &phone{}, func() bool { return false }
	var heard []time.Duration
	for entry, due := range []time.Duration{30 * ms, 10 * ms, 21 * ms, time.Hour} {
		a.carry(&message{due: due, way: way{entry: entry}, phone: p, arrive: func() { heard = append(heard, p.now(a)) }}, false)
	}
	if a.rouse(p, 20*ms); !slices.Equal(heard, []time.Duration{10 * ms}) {
		t.Errorf("by 20 ms it heard at %v", heard)
	}
	if a.advance(40*ms, never); !slices.Equal(heard, []time.Duration{10 * ms, 21 * ms, 30 * ms}) {
		t.Errorf("by 40 ms it heard at %v", heard)
	}

	idle := &phone{}
	a.carry(&message{due: 0, phone: idle, arrive: func() { idle = nil }}, false)
	a.advance(unset, func() bool { return idle == nil }) // with time to spare

	due, sent := a.now()+5*ms, make(chan time.Duration)
	a.carry(&message{due: time.Hour, phone: &phone{}, arrive: func() {}}, true)
	a.carry(&message{due: due, phone: &phone{}, arrive: func() { sent <- a.now() }}, true)
	if at := <-sent; at < due {
		t.Errorf("a message due at %v reached its entry at %v", due, at)
	}
	if a.close(); len(heard) != 4 {
		t.Error("closing lost a message")
	}
}

func TestAnAnswerDoesNotWaitForPhonesThatAreFarBehind(t *testing.T) {
	a := airSince(t, time.Minute)
	defer a.close()
	p := &phone{}
	a.rouse(p, 0)
	var heard []time.Duration
	for _, due := range []time.Duration{59 * time.Second, time.Hour} {
		a.carry(&message{due: due, phone: p, arrive: func() { heard = append(heard, p.now(a)) }}, false)
	}
	if a.advance(time.Second, func() bool { return false }); !slices.Equal(heard, []time.Duration{59 * time.Second}) {
		t.Errorf("a minute into the run, and playing its first second, it heard at %v", heard)
	}
}

func TestAMessageNeverOvertakesAnotherOnItsConnection(t *testing.T) {
	p := &phone{}
	for _, c := range []struct {
		way       way
		due, want time.Duration
	}{{way{1, true}, 9, 9}, {way{2, true}, 5, 5}, {way{1, false}, 6, 6}, {way{1, true}, 7, 9}} {
		m := &message{due: c.due, way: c.way, phone: p}
		if m.queueBehind(); m.due != c.want {
			t.Errorf("%+v is due at %d", c, m.due)
		}
	}
}

func TestABacklogDoesNotHoldUpTheBeat(t *testing.T) {
	a, p := newAir(time.Now(), time.Millisecond, unset), new(phone)
	p.busy.Add(1)
	beat, sent := make(chan struct{}), make(chan int, 3)
	for i := range cap(sent) {
		a.carry(&message{due: -time.Second, phone: p, arrive: func() {
			if i == 1 {
				<-beat
			}
			sent <- i
		}}, true)
	}
	a.transmit(-1)
	a.transmit(-1)
	close(beat)
	for want := range cap(sent) {
		if got := <-sent; got != want {
			t.Fatalf("message %d was written in the place of %d", got, want)
		}
	}
}

func TestAWriteThatWaitsForItsRecordHoldsUpOnlyItsOwnPhone(t *testing.T) {
	a, writer, slow := newAir(time.Now(), time.Millisecond, unset), new(phone), &batch{recorded: make(chan struct{})}
	var sent []int
	for i, m := range []*message{{phone: writer, recording: slow}, {phone: writer}, {phone: new(phone)}} {
		m.due, m.arrive = -time.Second, func() { sent = append(sent, i) }
		a.carry(m, true)
	}
	a.transmit(unset)
	close(slow.recorded)
	if a.transmit(unset); !slices.Equal(sent, []int{2, 0, 1}) {
		t.Errorf("they were sent in the order %v", sent)
	}
}
