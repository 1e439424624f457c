package memory

import (
	"bytes"
	"testing"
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
