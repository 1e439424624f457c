package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// parityKeeper has parity files come and go with their tables. It works beside Pebble, on one table at a time.
type parityKeeper struct {
	*engine

	mu      sync.Mutex
	idle    sync.Cond
	busy    bool
	changed []string // tables that this run has made or deleted, without their extension
	found   []string // in the folder at the start. A crash or an earlier release may have left them either way
}

// keepParity comes before Pebble opens the store.
func (e *engine) keepParity(events *pebble.EventListener) *parityKeeper {
	k := &parityKeeper{engine: e, busy: true} // until start
	names, _ := e.files.List(e.dir)           // if that fails, so will Pebble
	k.idle.L = &k.mu
	for _, name := range names {
		if ext := filepath.Ext(name); ext == tableExt || ext == parityExt {
			k.found = append(k.found, strings.TrimSuffix(name, ext))
		}
	}
	made := func(tables []pebble.TableInfo) {
		for _, table := range tables {
			k.note(table.FileNum)
		}
	}
	events.FlushEnd = func(info pebble.FlushInfo) { made(info.Output) }
	events.CompactionEnd = func(info pebble.CompactionInfo) { made(info.Output.Tables) }
	events.TableDeleted = func(info pebble.TableDeleteInfo) { k.note(info.FileNum) }
	events.TableIngested = func(info pebble.TableIngestInfo) {
		for _, table := range info.Tables {
			k.note(table.FileNum)
		}
	}
	return k
}

func (k *parityKeeper) start() { go k.work() }

func (k *parityKeeper) note(table fmt.Stringer) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.changed = append(k.changed, table.String()); !k.busy {
		k.busy = true
		k.start()
	}
}

func (k *parityKeeper) next() (table string, more bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, queue := range []*[]string{&k.changed, &k.found} {
		if len(*queue) > 0 {
			table, *queue = (*queue)[0], (*queue)[1:]
			return table, true
		}
	}
	k.busy = false
	k.idle.Broadcast()
	return "", false
}

func (k *parityKeeper) work() {
	for table, more := k.next(); more; table, more = k.next() {
		if err := k.files.matchParity(k.files.PathJoin(k.dir, table)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			k.logger.Warn("can't keep a table's parity file, so a bad block there could not be rebuilt", "table", table, "cause", err)
		}
	}
}

func (f *files) matchParity(stem string) error {
	if _, err := f.Stat(stem + tableExt); errors.Is(err, fs.ErrNotExist) {
		return f.Remove(stem + parityExt)
	}
	if _, err := f.Stat(stem + parityExt); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return f.writeParity(stem)
}

// stop follows Pebble's Close. It leaves the tables of earlier runs, which may be many, to the next.
func (k *parityKeeper) stop() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.found = nil
	k.awaitIdle()
}

func (k *parityKeeper) awaitIdle() {
	for k.busy {
		k.idle.Wait()
	}
}
