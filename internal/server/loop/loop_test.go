package loop

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

func started(t testing.TB, endTurn func() time.Duration) *Loop {
	l, err := New()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Stop(); l.Wait() })
	l.Start(endTurn)
	l.Wait()
	return l
}

func never() time.Duration { return Never }

func TestABatchSharesOneTurn(t *testing.T) {
	var order []string
	l := started(t, func() time.Duration { order = append(order, "end"); return Never })
	l.Queue(func() { order = append(order, "a") })
	l.Do(func() { order = append(order, "b") })
	l.Wait()
	if want := []string{"end", "a", "b", "end"}; !slices.Equal(order, want) {
		t.Fatalf("got %v, want %v", order, want)
	}
}

func TestAFullTurnEndsBeforeTheNextEvent(t *testing.T) {
	var order []string
	l := started(t, func() time.Duration { order = append(order, "end"); return Never })
	l.Full = func() bool { return order[len(order)-1] == "large" }
	for _, event := range []string{"a", "large", "b", "c"} {
		l.Queue(func() { order = append(order, event) })
	}
	l.Flush()
	l.Wait()
	if want := []string{"end", "a", "large", "end", "b", "c", "end"}; !slices.Equal(order, want) {
		t.Fatalf("got %v, want %v", order, want)
	}
}

func TestEventsRunOneAtATimeInEachPostersOrder(t *testing.T) {
	const posters, events = 8, 5000
	var seen [posters]int
	unended := 0
	l := started(t, func() time.Duration { unended = 0; return Never })
	var wg sync.WaitGroup
	for p := range posters {
		wg.Go(func() {
			for i := range events {
				l.Do(func() {
					if seen[p] != i {
						t.Errorf("poster %d: event %d ran after %d others", p, i, seen[p])
					}
					seen[p]++
					if unended++; unended > maxTurnEvents {
						t.Errorf("a turn has %d events", unended)
					}
				})
			}
		})
	}
	wg.Wait()
	l.Wait()
	for p, n := range seen {
		if n != events {
			t.Errorf("poster %d: %d events ran", p, n)
		}
	}
	if unended != 0 {
		t.Errorf("%d events were left without the end of their turn", unended)
	}
}

func TestTheLoopWakesWhenAskedAndNeverEarly(t *testing.T) {
	var wakeAt time.Duration
	left, done := 50, make(chan struct{})
	started(t, func() time.Duration {
		if now := Now(); now < wakeAt {
			t.Errorf("woke %v early", wakeAt-now)
		}
		if left--; left == 0 {
			close(done)
			return Never
		}
		wakeAt = Now() + time.Duration(left)*20*time.Microsecond
		return wakeAt
	})
	<-done
}

func TestTimedEventsKeepTheirOrder(t *testing.T) {
	l := started(t, never)
	ran := make(chan int, 100)
	l.Do(func() {
		at := Now() + time.Millisecond
		for i := range 50 {
			l.QueueAt(at+time.Millisecond, func() { ran <- 50 + i })
			l.QueueAt(at, func() { ran <- i })
		}
	})
	for want := range 100 {
		if got := <-ran; got != want {
			t.Fatalf("event %d ran in place %d", got, want)
		}
	}
}

func TestBacklogIsTheAgeOfTheOldestWaitingEvent(t *testing.T) {
	l := started(t, never)
	entered, release := make(chan struct{}), make(chan struct{})
	go l.Do(func() { close(entered); <-release })
	<-entered
	l.Do(func() {})
	time.Sleep(5 * time.Millisecond)
	if got := l.Backlog(); got < 5*time.Millisecond {
		t.Errorf("backlog %v behind a stuck turn", got)
	}
	close(release)
	l.Wait()
	if got := l.Backlog(); got != 0 {
		t.Errorf("backlog %v when idle", got)
	}
}

func TestATurnBehindASlowOneIsReportedLate(t *testing.T) {
	const slow = 5 * time.Millisecond
	l := started(t, never)
	var lates, tooks []time.Duration
	l.OnTurn = func(late, took time.Duration) { lates, tooks = append(lates, late), append(tooks, took) }
	l.Do(func() { l.Queue(func() {}); time.Sleep(slow) })
	if l.Wait(); len(lates) != 2 || tooks[0] < slow || lates[1] < slow {
		t.Errorf("turns were late by %v and took %v", lates, tooks)
	}
}

func TestNothingRunsBeforeStartOrAfterStop(t *testing.T) {
	l, err := New()
	if err != nil {
		t.Fatal(err)
	}
	ran := 0
	l.Do(func() { ran++; l.Stop() })
	if ran != 0 {
		t.Fatal("an event ran before Start")
	}
	l.Start(func() time.Duration { return 0 })
	l.Wait()
	l.Do(func() { ran++ })
	if ran != 1 {
		t.Fatalf("%d events ran", ran)
	}
}

// BenchmarkWake reports how late a timed wake-up is, in an otherwise idle process.
func BenchmarkWake(b *testing.B) {
	const sleep = 750 * time.Microsecond
	report := func(b *testing.B, wait func()) {
		var late []time.Duration
		for b.Loop() {
			due := Now() + sleep
			wait()
			late = append(late, Now()-due)
		}
		slices.Sort(late)
		b.ReportMetric(float64(late[len(late)/2].Microseconds()), "p50-late-µs")
		b.ReportMetric(float64(late[len(late)*99/100].Microseconds()), "p99-late-µs")
	}
	b.Run("loop", func(b *testing.B) {
		l, woke := started(b, never), make(chan struct{}, 1)
		report(b, func() {
			l.QueueAt(Now()+sleep, func() { woke <- struct{}{} })
			l.Flush()
			<-woke
		})
	})
	b.Run("time.Sleep", func(b *testing.B) { report(b, func() { time.Sleep(sleep) }) })
}

func TestAPanicInATurnEndsTheProcessEvenIfThePosterRecovers(t *testing.T) {
	if os.Getenv("LOOP_TEST_PANIC") != "" {
		defer func() { _ = recover() }()
		l := started(t, never)
		l.Do(func() { panic("broken invariant") })
		l.Wait()
		return
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=60s")
	child.Env = append(os.Environ(), "LOOP_TEST_PANIC=1")
	if out, err := child.CombinedOutput(); err == nil || !strings.Contains(string(out), "panic: broken invariant") {
		t.Fatalf("got %v: %s", err, out)
	}
}
