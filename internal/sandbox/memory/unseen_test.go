package memory

import (
	"bytes"
	"testing"
)

// The kernel may make a page writable by itself, as when it gathers huge pages. A call that then writes it takes no fault.
func TestResetFindsPagesThatNoCallFaultedIn(t *testing.T) {
	const size = 1 << 20
	m, want := open(t, size)
	want = append(want, make([]byte, size)...)
	for _, at := range []int{size / 8, size + size/2} {
		m.Grow(2 * size)
		if err := m.Reset(2 * size); err != nil {
			t.Fatal(err)
		}
		done := make(chan struct{})
		go func() {
			defer close(done)
			m.space[at] = want[at]
		}()
		<-done
		m.Grow(2 * size)
		m.Bytes()[at]++
		if err := m.Reset(2 * size); err != nil || !bytes.Equal(m.space, want) {
			t.Fatalf("the write at %d outlasts the reset: %v", at, err)
		}
	}
}
