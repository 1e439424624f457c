package loop

import (
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// watchedPair gives the far end of a socket that l watches. The length of each read comes on reads, by way of a turn.
func watchedPair(t *testing.T, l *Loop, timeout time.Duration, reads chan<- int) (far int) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	l.Do(func() {
		var forget func()
		if forget, err = l.Watch(ends[0], timeout, func() {
			n, _ := unix.Read(ends[0], make([]byte, 16))
			if l.Queue(func() { reads <- n }); n == 0 {
				forget()
				_ = unix.Close(ends[0])
			}
		}); err != nil {
			t.Error(err)
		}
	})
	l.Wait()
	return ends[1]
}

// All comes during one turn, so one change in Go's poller stands for more than a poll can take, and for each end.
func TestALoopWithNoTimerHearsAllThatCameAtOnce(t *testing.T) {
	for _, timeout := range []time.Duration{0, time.Millisecond, 20 * time.Millisecond} {
		l, reads := started(t, never), make(chan int, 1000)
		fars := make([]int, len(l.poller.events)+10)
		for i := range fars {
			fars[i] = watchedPair(t, l, timeout, reads)
		}
		l.Do(func() {
			for _, far := range fars {
				_, _ = unix.Write(far, []byte{1})
				_ = unix.Close(far)
			}
		})
		bytes := 0
		for range 2 * len(fars) {
			bytes += <-reads
		}
		if bytes != len(fars) {
			t.Errorf("with timeout %v, %d of %d bytes were read", timeout, bytes, len(fars))
		}
	}
}

func TestALoopThatWasBusyCanBeWokenAgain(t *testing.T) {
	l, reads := started(t, never), make(chan int, 1)
	far, muted := watchedPair(t, l, 0, reads), false
	l.Do(func() {
		time.Sleep(2 * borrowFor)
		l.Queue(func() { muted = !l.poller.hearsTimer })
	})
	if l.Wait(); !muted {
		t.Error("a busy loop still had its bell on")
	}
	_ = unix.Close(far)
	<-reads
}

// The source has rung before, and becomes readable again between the last poll and the sleep.
func TestWhatComesJustBeforeASleepIsNotMissed(t *testing.T) {
	for _, timeout := range []time.Duration{0, time.Millisecond} {
		rings := make(chan struct{}, 100)
		p, err := newPoller(func() { rings <- struct{}{} })
		if err != nil {
			t.Fatal(err)
		}
		defer p.close()
		<-rings // as it does at first
		fd, _ := unix.Eventfd(0, unix.EFD_NONBLOCK)
		t.Cleanup(func() { _ = unix.Close(fd) })
		one := []byte{1, 0, 0, 0, 0, 0, 0, 0}
		if _, err := p.watch(fd, timeout, func() { _, _ = unix.Read(fd, make([]byte, 8)) }); err != nil {
			t.Fatal(err)
		}
		p.sleep(Never)
		_, _ = unix.Write(fd, one)
		<-rings
		p.poll(Now())
		p.mute()
		_, _ = unix.Write(fd, one)
		if p.sleep(Never) {
			t.Errorf("with timeout %v, the loop went to sleep on a readable source", timeout)
		}
	}
}

// Each step waits for the last, so one lost wake-up stops them all.
func TestNoWakeUpIsLostAmongBusySpellsAndTimers(t *testing.T) {
	l, reads := started(t, never), make(chan int, 1)
	var fars []int
	for _, timeout := range []time.Duration{0, 400 * time.Microsecond, 2 * time.Millisecond} {
		fars = append(fars, watchedPair(t, l, timeout, reads))
	}
	for range 3000 {
		far, busyFor := fars[rand.IntN(len(fars))], rand.N(borrowFor/4)
		if rand.IntN(8) == 0 {
			busyFor += borrowFor
		}
		step := func() { _, _ = unix.Write(far, []byte{1}) }
		l.Do(func() {
			for end := Now() + busyFor; Now() < end; {
			}
			l.Queue(func() {
				if rand.IntN(2) == 0 {
					step()
				} else {
					l.QueueAt(Now()+rand.N(20*time.Microsecond), step)
				}
			})
		})
		<-reads
	}
	for _, far := range fars {
		_ = unix.Close(far)
		<-reads
	}
}

func TestAPatientSourceMayWakeOnlyALongerSleep(t *testing.T) {
	p, err := newPoller(func() {})
	if err != nil {
		t.Fatal(err)
	}
	defer p.close()
	for _, timeout := range []time.Duration{time.Millisecond, 10 * time.Millisecond} {
		fd, _ := unix.Eventfd(0, 0)
		t.Cleanup(func() { _ = unix.Close(fd) })
		if _, err := p.watch(fd, timeout, func() {}); err != nil {
			t.Fatal(err)
		}
	}
	for sleep, armed := range map[time.Duration]int{time.Millisecond: 0, time.Millisecond + 1: 1, 10 * time.Millisecond: 1, 11 * time.Millisecond: 4} {
		now := Now()
		p.poll(now)
		if p.sleep(now + sleep); p.armed != armed {
			t.Errorf("a sleep of %v armed tier %d, want %d", sleep, p.armed, armed)
		}
	}
}

func TestASourceThatIsAddedDuringASleepEndsIt(t *testing.T) {
	l, heard := started(t, never), make(chan struct{})
	fd, _ := unix.Eventfd(0, unix.EFD_NONBLOCK)
	t.Cleanup(func() { _ = unix.Close(fd) })
	time.Sleep(20 * time.Millisecond) // for the ring with which a poller starts
	if _, err := l.Watch(fd, 0, func() { _, _ = unix.Read(fd, make([]byte, 8)); close(heard) }); err != nil {
		t.Fatal(err)
	}
	_, _ = unix.Write(fd, []byte{1, 0, 0, 0, 0, 0, 0, 0})
	<-heard
}
