package loop

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyALoopWithSeveralEventsToAGapIsPaced(t *testing.T) {
	const gap = 2 * time.Millisecond
	var p pacer
	for period, events := range []int{0, 50, 100, 5000, 99} {
		if p.count(time.Duration(period+1)*pacePeriod, events); p.pays(gap) != (events >= 100) || p.pays(0) {
			t.Errorf("wrong at %d events in %v", events, pacePeriod)
		}
	}
}

func TestAPacedLoopHearsOnlyWhatIsUrgentUntilItsGapEnds(t *testing.T) {
	var l *Loop
	var gap time.Duration // turns own it
	l = started(t, func() time.Duration {
		if gap > 0 {
			l.pacer.spacing = 1
			l.Pace(gap, 0, Never)
		}
		return Never
	})
	urgent, usual, timers := make(chan int, 1), make(chan int, 2), make(chan int, 1)
	disk, peer := watchedPair(t, l, Urgent, urgent), watchedPair(t, l, 0, usual)
	l.Do(func() { gap = time.Hour })
	l.Wait()
	time.Sleep(20 * time.Millisecond) // for any ring that was on its way
	_, _ = unix.Write(peer, []byte{1})
	l.mu.Lock()
	if l.poller.armed >= 0 {
		t.Error("a peer could wake the loop")
	}
	l.mu.Unlock()

	_, _ = unix.Write(disk, []byte{1})
	<-urgent
	<-usual // any turn reads all that has come
	l.Do(func() { l.QueueAt(Now()+time.Millisecond, func() { gap = time.Millisecond; timers <- 1 }) })
	<-timers
	_, _ = unix.Write(peer, []byte{1})
	<-usual
	_, _ = unix.Close(disk), unix.Close(peer)
	<-urgent
	<-usual
}

func TestAKeenSourceEndsOnlyADozeThatIsTooLongForIt(t *testing.T) {
	var l *Loop
	var gap, wait time.Duration // turns own them
	l = started(t, func() time.Duration {
		if gap > 0 {
			l.pacer.spacing = 1
			l.Pace(gap, wait, Never)
		}
		return Never
	})
	heard := make(chan int, 2)
	client := watchedPair(t, l, Keen, heard)
	l.Do(func() { gap, wait = time.Hour, time.Hour })
	l.Wait()
	l.poller.mu.Lock()
	if l.poller.armed >= 0 {
		t.Error("a client could end a doze that it can wait out")
	}
	l.poller.mu.Unlock()

	l.Do(func() { wait = time.Minute })
	l.Wait()
	_, _ = unix.Write(client, []byte{1})
	<-heard
	l.Wait()
	_ = unix.Close(client)
	<-heard
}

func TestALoopDozesOnlyIfItRestsBetweenTurns(t *testing.T) {
	for _, c := range []struct {
		every, takes time.Duration
		dozes        bool
	}{{2000, 500, true}, {2000, 1900, false}, {500, 50, false}} {
		var l Loop
		for now := time.Duration(0); now < 3*pacePeriod; now += c.every * time.Microsecond {
			l.pacer.count(now, 5)
			l.pacer.worked += c.takes * time.Microsecond
		}
		if paced, dozes := l.Pace(2*time.Millisecond, 0, Never); !paced || dozes != c.dozes {
			t.Errorf("with a turn of %d µs in every %d, paced is %v and dozes %v", c.takes, c.every, paced, dozes)
		}
	}
}
