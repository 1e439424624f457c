// Package store is a node's env.Disk: a log of its own and a write-back layer, in front of Pebble.
//
// A write goes into the newest layer, in memory, and into the next record of the log. A sync writes that record, which
// is one write to the disk and no work for Pebble. When a layer or a log file is full, both are retired: the layer is
// committed to Pebble in the background, with each key once however often it was rewritten, and with the place in the
// log from which a restart is to replay.
//
// A read of a warm group is served by the cache's pages. Any other goes through a view: the layers, and then Pebble.
package store

import (
	"errors"
	"slices"
	"sync"
	"time"

	"tagalong/internal/env"
)

const (
	// maxUnloggedBytes is how much may gather with no Sync before it is logged anyway.
	maxUnloggedBytes = 256 << 10
	// overrun is how many times its share a layer may take, while the disk is behind, before turns wait for the disk.
	overrun = 3
	// pinnedLayers is how many retired layers snapshots should keep. One snapshot keeps two at most.
	pinnedLayers = 3
	// minLogLife is how long a log file should last. One that fills sooner is made larger.
	minLogLife = 30 * time.Second
	// After largeLayerBytes, the layer is retired once under quietBytes are written in quietAfter.
	// That must outlast a lull, or the calls that end it would find the disk busy.
	largeLayerBytes, quietBytes, quietAfter = 2 << 20, 64 << 10, 4 * time.Second
)

// Store is an env.Disk. Keys start with a byte other than zero.
type Store struct {
	access
	cache      cache
	lanes      []*Lane
	post       func(func())
	layerBytes int
	snapshots  sync.Map
	prefetches prefetches

	log     *log
	wanted  func() // the Sync that no write covers yet
	writing bool
	began   time.Time
	onWrite func(time.Duration)
	covered func() // the Sync that the write in flight covers

	layerBorn time.Time
	lookedAt  time.Time
	unflushed int           // bytes of retired layers, which Pebble may still have in memory
	retired   chan struct{} // closed when the older layer is in Pebble; nil if there is none
	next      *layer        // empty, and made by then
}

// Open opens the store in opts.Dir, or makes an empty one. See ErrDamaged.
func Open(opts Options) (*Store, error) {
	limits := limitsFor(opts.MemoryBytes)
	s := &Store{post: opts.Post, onWrite: opts.OnWrite, layerBytes: limits.layer, layerBorn: time.Now()}
	s.cache = newCache(current{new(&s.access)}, limits.cache)
	e, version, err := openEngine(opts, limits)
	if err != nil {
		return nil, err
	}
	if s.log, err = openLog(e.files, opts.Dir, version >= firstLoggedFormat, opts.Watch, func() { s.post(s.reap) }); err != nil {
		return nil, errors.Join(err, e.close())
	}
	if err = e.recover(s.log, version); err == nil && version < formatVersion {
		err = writeFormat(e.files, opts.Dir)
	}
	if err == nil && opts.Trusted {
		err = e.blankLog(s.log)
	}
	if err != nil {
		return nil, errors.Join(err, s.log.close(), e.close())
	}
	s.view, s.next = e.newView(newLayer().live()), newLayer()
	s.ceilings, s.seeks, s.prefetches.places = ceilings{}, new(seeks), make(chan struct{}, prefetchers)
	s.startReclaiming()
	s.setPace()
	return s, nil
}

// Get reads one key.
func (s *Store) Get(key []byte) ([]byte, bool) { return s.cache.Get(key) }

// Scan visits from <= key < to in order, until visit returns false.
func (s *Store) Scan(from, to []byte, visit func(key, value []byte) bool) {
	s.cache.Scan(from, to, visit)
}

// Set writes one key.
func (s *Store) Set(key, value []byte) { s.change(&s.cache, opSet, key, value) }

// Delete removes one key.
func (s *Store) Delete(key []byte) { s.change(&s.cache, opDelete, key, nil) }

// DeleteRange removes from <= key < to.
func (s *Store) DeleteRange(from, to []byte) { s.deleteRange(&s.cache, from, to) }

// Sync has done called once all writes up to the end of this turn are durable.
func (s *Store) Sync(done func()) { s.wanted = done }

// Swamped reports whether the store holds as much as it may. The turn should then end, since only EndTurn makes room.
func (s *Store) Swamped() bool {
	return max(s.layers[0].size(), len(s.unlogged)) > overrun*s.layerBytes || s.log.offset > 2*s.limits.log
}

// EndTurn starts the writing that is due. It waits only if the disk has fallen far behind.
func (s *Store) EndTurn() {
	swamped := s.Swamped()
	if swamped {
		if done := s.endWrite(true); done != nil {
			go s.post(done)
		}
	}
	s.endRetirement(swamped)
	if s.refresh() {
		s.dropLanesViews()
	}
	var full, quiet bool
	if s.hasLanes() {
		full, quiet = s.retirementDue()
	}
	due := s.wanted != nil || full || len(s.unlogged) >= maxUnloggedBytes
	if s.writing || !due {
		return
	}
	s.startWrite()
	if quiet {
		s.countErased()
	}
	if full {
		s.retire(quiet && s.holdsMuch())
	}
}

// retirementDue is false until the last has ended.
func (s *Store) retirementDue() (due, quiet bool) {
	if s.retired != nil {
		return false, false
	}
	quiet = s.hasGoneQuiet()
	return quiet || s.layers[0].size() > s.layerBytes || s.log.isFull(len(s.unlogged)) || s.dropsHaveWaited(), quiet
}

func (s *Store) holdsMuch() bool { return s.layers[0].size()+s.unflushed >= largeLayerBytes }

// hasGoneQuiet reports whether much has been written or deleted, and now little is. Retiring the layer frees memory, and shortens a restart.
func (s *Store) hasGoneQuiet() bool {
	if !s.holdsMuch() && !s.mayFreeMuch() || time.Since(s.lookedAt) < quietAfter {
		return false
	}
	if s.written < quietBytes {
		return true
	}
	s.lookedAt, s.written = time.Now(), 0
	return false
}

func (s *Store) startWrite() {
	s.began = time.Now()
	s.log.append(s.unlogged)
	s.writing, s.covered, s.wanted, s.unlogged = true, s.wanted, nil, s.unlogged.emptied()
}

// endWrite gives the callback that is due, if the write in flight has ended and has one.
func (s *Store) endWrite(wait bool) (done func()) {
	if !s.writing {
		return nil
	}
	ended, err := s.log.writer.ended(wait)
	if s.check(err); !ended {
		return nil
	}
	if s.onWrite != nil {
		s.onWrite(time.Since(s.began))
	}
	done, s.writing, s.covered = s.covered, false, nil
	return done
}

func (s *Store) reap() {
	if done := s.endWrite(false); done != nil {
		done()
	}
}

// retire starts a new layer and log file. All that the old layer holds must be in the log.
func (s *Store) retire(flush bool) {
	old, tooSmall := s.upToDate().layers[0], s.log.isFull(0) && time.Since(s.layerBorn) < minLogLife
	file := s.log.switchFiles()
	mark, retired := s.log.mark, make(chan struct{})
	if s.unflushed += old.bytes; flush {
		s.unflushed, s.next = 0, newLayer()
	}
	s.layers, s.layerBorn, s.retired = []moment{s.next.live(), old}, time.Now(), retired
	go func() {
		if s.check(s.commit(old.layer, mark)); flush {
			s.check(s.db.Flush())
		}
		if s.next = newLayer(); !flush {
			s.next = newLayerFor(old.keys, old.families.count)
		}
		s.setPace()
		s.reclaim(old.freed)
		if s.log.blank {
			s.check(file.wipe())
		}
		if tooSmall {
			s.check(file.grow(s.limits.log))
		}
		close(retired)
	}()
}

func (s *Store) endRetirement(wait bool) {
	if s.retired == nil {
		return
	}
	if wait {
		<-s.retired
	}
	select {
	case <-s.retired:
		s.closeIter()
		s.iter, s.layers, s.retired = s.newIter(), []moment{s.layers[0]}, nil
		clear(s.ceilings)
		s.dropLanesViews()
	default:
	}
}

// Close makes all writes durable, and closes open snapshots. Nothing may be using the store, or use it later.
// The writes of a lane that is still detached are lost, as in a crash.
func (s *Store) Close() error {
	s.endWrite(true)
	for range 2 { // the second record is empty, and shows that the first was whole
		s.startWrite()
		s.endWrite(true)
	}
	s.endRetirement(true)
	s.prefetches.running.Wait()
	s.files.hurried.Store(true)
	s.reclaimer.stop()
	for open := range s.snapshots.Range {
		open.(*snapshot).Close()
	}
	for _, l := range s.lanes {
		l.via = &s.access
		l.dropView()
	}
	s.closeIter()
	return errors.Join(s.log.close(), s.close())
}

// Snapshot freezes the store as it is, in mid-turn.
func (s *Store) Snapshot() env.Snapshot { return s.freeze(&s.access) }

func (s *Store) freeze(as *access) env.Snapshot {
	as.flush()
	frozen := &snapshot{as.newView(append([]moment{as.layers[0].seal()}, as.layers[1:]...)...), &s.snapshots, s.layerBytes}
	s.snapshots.Store(frozen, nil)
	return frozen
}

type snapshot struct {
	view
	open       *sync.Map
	layerBytes int
}

// Crowded weighs the layers that other snapshots keep in memory beyond this one's.
func (s *snapshot) Crowded() bool {
	bytes := 0
	var seen []*layer
	for _, m := range s.layers {
		seen = append(seen, m.layer)
	}
	for frozen := range s.open.Range {
		for _, m := range frozen.(*snapshot).layers {
			if !slices.Contains(seen, m.layer) {
				seen, bytes = append(seen, m.layer), bytes+m.size()
			}
		}
	}
	return bytes > pinnedLayers*s.layerBytes
}

func (s *snapshot) Close() {
	if _, open := s.open.LoadAndDelete(s); open {
		s.closeIter()
	}
}
