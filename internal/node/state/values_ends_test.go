package state

import (
	"testing"

	"tagalong/internal/function"
)

// The next owner's clock may be behind, and it must not find the key as it was before the write.
func TestAWriteThatMeetsItsKeysEndTakesTheGroupsTimeThere(t *testing.T) {
	const ran, end, applied = 1000, 2000, 2001
	for _, late := range []function.Effect{{Op: function.AddFor, Key: "k", N: 1, At: end}, {Op: function.Put, Key: "k", Value: []byte("v"), At: end}} {
		d := busyGroup().draft()
		d.Apply([]function.Effect{{Op: function.AddFor, Key: "k", N: 1, At: end}}, ran)
		if d.ApplyAsOf([]function.Effect{late}, ran, applied); d.Header.Now(ran+1) < end {
			t.Errorf("after %+v, a call may run at %d", late, d.Header.Now(ran+1))
		}
	}
}
