package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDamaged marks an error that is due to what the store holds, not to the machine. Such a store is to be set aside.
var ErrDamaged = errors.New("the store is damaged")

// Options say where a store is and how it reports.
type Options struct {
	Dir string
	// MemoryBytes is what the store's caches and buffers may take.
	MemoryBytes int64
	// Post runs an event in a later turn. It is never called within a turn.
	Post func(func())
	// Fail is told, on any goroutine, that the store can't go on. That goroutine then stops for good, so that nothing
	// is answered from a failed read or write, and the store leaves its folder alone. Don't Close it.
	Fail func(error)
	Log  *slog.Logger
	FS   vfs.FS // nil means the machine's
}

// engine is Pebble, and the handling of its failures.
type engine struct {
	db    *pebble.DB
	files *files
	fail  func(error)
	log   *slog.Logger
}

func openEngine(opts Options) (*engine, error) {
	e := &engine{files: newFiles(opts.FS), fail: opts.Fail, log: opts.Log}
	exists, err := checkFormat(e.files, opts.Dir)
	if err != nil {
		return nil, err
	}
	options := e.pebbleOptions(opts.MemoryBytes)
	options.ErrorIfNotExists = exists
	if e.db, err = pebble.Open(opts.Dir, options); err != nil {
		// Opening to read writes nothing, so a full disk can't be why that fails too.
		if options.ReadOnly = true; exists && isDamage(err) && isDamage(tryOpen(opts.Dir, options)) {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		return nil, fmt.Errorf("open the store in %s: %w", opts.Dir, err)
	}
	if !exists {
		if err := writeFormat(e.files, opts.Dir); err != nil {
			return nil, errors.Join(err, e.db.Close())
		}
	}
	return e, nil
}

func tryOpen(dir string, options *pebble.Options) error {
	db, err := pebble.Open(dir, options)
	if err == nil {
		_ = db.Close()
	}
	return err
}

// isDamage is true of a missing file, and of any error in opening that the operating system didn't cause.
func isDamage(err error) bool {
	var errno syscall.Errno
	return err != nil && (errors.Is(err, fs.ErrNotExist) || !errors.As(err, &errno))
}

func (e *engine) pebbleOptions(memory int64) *pebble.Options {
	options := &pebble.Options{
		FS:                 e.files,
		Logger:             e,
		FormatMajorVersion: pebble.FormatValueSeparation,
		CacheSize:          memory, // Pebble counts its memtables against the cache
		MemTableSize:       uint64(min(max(memory/8, 1<<20), 16<<20)),
		// Stopping writes would stop the node's turns, so compaction may fall far behind first.
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		MaxOpenFiles:                500,
		EventListener: &pebble.EventListener{
			BackgroundError: e.stop,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { e.stop(fmt.Errorf("%w: %w", ErrDamaged, info.Details)) },
		},
	}
	options.Experimental.FileCacheShards = 1
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // most request IDs are looked up in vain
	return options
}

func (e *engine) scan(iter *pebble.Iterator, from, to []byte, visit func(key, value []byte) bool) {
	if bytes.Compare(from, to) >= 0 {
		return
	}
	iter.SetBounds(from, to)
	for ok := iter.First(); ok; ok = iter.Next() {
		value, err := iter.ValueAndErr()
		e.check(err)
		if !visit(iter.Key(), value) {
			return
		}
	}
	e.check(iter.Error())
}

func (e *engine) close() error { return e.db.Close() }

func (e *engine) check(err error) {
	if err != nil {
		e.stop(err)
	}
}

func (e *engine) stop(err error) {
	if pebble.IsCorruptionError(err) && !errors.Is(err, ErrDamaged) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if e.files.freeze() {
		e.fail(err)
	}
	select {}
}

// Infof, Errorf and Fatalf make the engine Pebble's logger.

func (e *engine) Infof(string, ...any) {}

func (e *engine) Errorf(format string, args ...any) {
	e.log.Error("store: " + strings.TrimSpace(fmt.Sprintf(format, args...)))
}

func (e *engine) Fatalf(format string, args ...any) { e.stop(fmt.Errorf(format, args...)) }
