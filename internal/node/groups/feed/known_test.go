package feed

import (
	"errors"
	"testing"

	"tagalong/internal/knownbug"
)

func TestAReaderThatWasAwayGetsEveryChange(t *testing.T) {
	f := newTestFeed()
	f[Shard("f", 0)] = newShard(Retention{Bytes: Kept.Bytes / 1000, For: Kept.For}, noon)
	f.add(0, "first", 10)
	cursor := f.read("").Cursor
	f.add(0, "next", 10)
	for range 3 {
		f.add(0, "later", int(Kept.Bytes/2000))
	}
	page := f.read(cursor)
	missed := page.Changes[0].Group != "next"
	if missed != page.Gap {
		t.Fatalf("the page begins with %q, and has gap %v", page.Changes[0].Group, page.Gap)
	}
	knownbug.Shows(t, "absent-reader-misses-changes", func() error {
		if missed {
			return errors.New("the shard has dropped a change that no reader had")
		}
		return nil
	})
}
