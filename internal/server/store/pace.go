package store

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A compaction would take a whole core for seconds, which on a small node is the one that its calls need.
// So it rests after each slice of work, unless the store has fallen behind or is closing.
const (
	compactionWrites = vfs.DiskWriteCategory("pebble-compaction")
	compactionSlice  = 500 * time.Microsecond
	restPerWork      = 4
	longestRest      = 20 * time.Millisecond
	hurriedDepth     = 16 // of level 0, and no less: every layer touches every slot, so each compaction rewrites the whole next level
)

// pacedFile is a table that a compaction is writing.
type pacedFile struct {
	vfs.File
	hurried  *atomic.Bool
	restedAt time.Time
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if worked := time.Since(f.restedAt); worked > compactionSlice && !f.hurried.Load() {
		time.Sleep(min(restPerWork*worked, longestRest))
		f.restedAt = time.Now()
	}
	return f.File.Write(data)
}

// setPace follows the opening, and each layer that Pebble is given.
func (e *engine) setPace() { e.files.hurried.Store(e.db.Metrics().Levels[0].Sublevels >= hurriedDepth) }
