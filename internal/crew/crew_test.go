package crew

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// occupied gives a crew whose one worker waits until release.
func occupied() (c *Crew, release func()) {
	c = new(Crew)
	begun, released := make(chan struct{}), make(chan struct{})
	c.Add(func() { close(begun); <-released })
	<-begun
	return c, sync.OnceFunc(func() { close(released) })
}

func TestEachItemIsServedOnceOnNoMoreCoresThanThereAre(t *testing.T) {
	const cores, posters, each = 3, 4, 1000
	var c Crew
	c.SetCores(cores)
	var served [posters * each]atomic.Int32
	var running atomic.Int32
	var all sync.WaitGroup
	all.Add(len(served))
	serve := func(share []int) {
		if n := running.Add(1); n > cores || len(share) > Share {
			t.Errorf("%d tasks run at once, one with %d items", n, len(share))
		}
		for _, i := range share {
			served[i].Add(1)
		}
		running.Add(-1)
		all.Add(-len(share))
	}
	for p := range posters {
		go func() {
			items := make([]int, 50)
			for first := p * each; first < (p+1)*each; first += len(items) {
				for i := range items {
					items[i] = first + i
				}
				Spread([]func(func()){c.Add, c.Hurry}[p%2], items, serve)
			}
		}()
	}
	all.Wait()
	for i := range served {
		if n := served[i].Load(); n != 1 {
			t.Fatalf("item %d was served %d times", i, n)
		}
	}
}

func TestAHurriedTaskGoesFirst(t *testing.T) {
	c, release := occupied()
	order := make(chan string, 3)
	c.Add(func() { order <- "a" })
	c.Add(func() { order <- "b" })
	c.Hurry(func() { order <- "hurried" })
	release()
	if got, want := []string{<-order, <-order, <-order}, []string{"hurried", "a", "b"}; !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestTheLoopTakesBackWhatNoWorkerGetsTo(t *testing.T) {
	c, release := occupied()
	defer release()
	var ranAfter time.Duration
	queued := time.Now()
	c.Add(func() { ranAfter = time.Since(queued) })
	for ranAfter == 0 {
		c.Hurry(func() {}) // which must not hide the older task
		c.Help()
	}
	if ranAfter < timeout {
		t.Fatalf("the loop took a task back after only %v", ranAfter)
	}
}

func TestACrewIsNeededOnlyByABusyLoopWithCoresToSpare(t *testing.T) {
	for _, c := range []struct {
		cores int
		spare float64
		busy  bool
		want  bool
	}{{0, 0, true, false}, {3, 3, false, false}, {1, 0.8, true, true}, {1, 0.3, true, false}, {3, 2, true, true}, {3, 0.9, true, false}} {
		var crew Crew
		crew.SetCores(c.cores)
		crew.SetSpare(c.spare)
		if crew.SetBusy(c.busy); crew.Needed() != c.want {
			t.Errorf("%+v: needed is %v", c, !c.want)
		}
	}
}

func TestALineKeepsItsOrderWhoeverServesIt(t *testing.T) {
	const items = 50_000
	var c Crew
	c.SetCores(3)
	var line Line[int]
	next, done := 0, make(chan struct{})
	serve := func(some []int) {
		for _, item := range some {
			if item != next {
				t.Errorf("item %d came in place of %d", item, next)
			}
			if next++; next == items {
				close(done)
			}
		}
	}
	for i := 0; i < items; i += 2 {
		if pair := []int{i, i + 1}; i%6 == 0 && line.Len() == 0 {
			serve(pair)
		} else if line.Join(pair) {
			c.Add(func() { line.Serve(serve) })
		}
	}
	<-done
}
