package store

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// crashable is a disk in memory whose power can be cut while a store works on it.
//
// Pebble's own can't be: its Link and ReuseForWrite take one read lock twice, and a cut between the two waits for ever.
// Both are a single step to a cut in any case, so waiting for them loses no moment.
type crashable struct {
	*vfs.MemFS
	relocking sync.Mutex
}

func newCrashable() *crashable { return &crashable{MemFS: vfs.NewCrashableMem()} }

// cut gives what the disk would hold after a power cut.
func (c *crashable) cut(kept vfs.CrashCloneCfg) *crashable {
	c.relocking.Lock()
	defer c.relocking.Unlock()
	return &crashable{MemFS: c.CrashClone(kept)}
}

func (c *crashable) Link(from, to string) error {
	c.relocking.Lock()
	defer c.relocking.Unlock()
	return c.MemFS.Link(from, to)
}

func (c *crashable) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	c.relocking.Lock()
	defer c.relocking.Unlock()
	return c.MemFS.ReuseForWrite(from, to, category)
}
