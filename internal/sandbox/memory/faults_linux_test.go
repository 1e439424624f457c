package memory

import (
	"bytes"
	"testing"
	"time"
)

// scribble is a call that changes one byte.
func scribble(t *testing.T, m *Memory, at int) {
	t.Helper()
	m.Use(func() { m.Bytes()[at]++ })
	if err := m.Reset(len(m.space)); err != nil {
		t.Fatal(err)
	}
}

func TestCallsThatTakeNoFaultSeldomReadThePageMap(t *testing.T) {
	const calls = 1000
	m, _ := open(t, 1<<20)
	readings := 0
	for range calls {
		m.entries = m.entries[:0]
		if scribble(t, m, 0); len(m.entries) > 0 {
			readings++
		}
	}
	if readings > calls/10 {
		t.Errorf("%d calls read it %d times", calls, readings)
	}
}

func TestACallThatGrowsIsUndoneThoughItTookNoFault(t *testing.T) {
	const size = 1 << 20
	m, _ := open(t, size)
	m.Grow(2 * size)
	scribble(t, m, 0)
	m.space[size] = 0 // as a huge page would
	scribble(t, m, 0)
	m.Grow(2 * size)
	if scribble(t, m, size); m.space[size] != 0 {
		t.Error("the write outlasts the reset")
	}
}

func TestAPageThatNoFaultAnnouncedEndsTheShortCut(t *testing.T) {
	const size = 1 << 20
	t.Cleanup(func() { faultsMislead.Store(false) })
	m, want := open(t, size)
	scribble(t, m, 0)
	// A stray fault has the map read in any case, and then the page proves nothing.
	for at := size / 2; at < size && !faultsMislead.Load(); at += size / 16 {
		m.space[at] = want[at]
		for range auditEvery + 1 {
			scribble(t, m, 0)
		}
	}
	m.space[size/4] = want[size/4]
	if scribble(t, m, size/4); !bytes.Equal(m.Bytes(), want) {
		t.Error("resets still go by faults")
	}
}

func TestACallThatPausesLeavesNoTrace(t *testing.T) {
	const pages, page = 100, 4096
	m, _ := open(t, 1<<20)
	want := bytes.Clone(m.Bytes())
	elsewhere := func() { // faults of its own, and perhaps another thread
		_ = bytes.Repeat([]byte{1}, 1<<20)
		time.Sleep(time.Microsecond)
	}
	readings := 0
	for i := range 4 * pages {
		m.entries = m.entries[:0]
		m.Use(func() {
			for stint := range 3 {
				if stint == i%3 {
					m.Bytes()[i%pages*page]++
				}
				m.Pause(elsewhere)
			}
		})
		if err := m.Reset(len(m.space)); err != nil || !bytes.Equal(m.Bytes(), want) {
			t.Fatalf("call %d left a trace: %v", i, err)
		}
		if i >= pages && len(m.entries) > 0 {
			readings++
		}
	}
	if faultsAreCounted() && readings > pages {
		t.Errorf("%d of %d calls that wrote no new page read the page map", readings, 3*pages)
	}
}
