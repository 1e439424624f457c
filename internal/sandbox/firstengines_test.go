package sandbox

import (
	"sync"
	"testing"
)

// A node that restarts opens its modules side by side. This can fail only by itself, under -race, and with -buildvcs=true, which gives wazero a version to keep.
func TestTheFirstEnginesAreMadeAtOnce(t *testing.T) {
	var all sync.WaitGroup
	for _, dir := range []string{t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()} {
		all.Go(func() {
			e, err := newEngine(t.Context(), dir, []byte("\x00asm\x01\x00\x00\x00"))
			if err != nil {
				t.Error(err)
				return
			}
			e.close()
		})
	}
	all.Wait()
}
