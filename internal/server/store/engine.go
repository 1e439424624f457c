package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"strings"
	"sync"
	"syscall"
	"time"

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
	// Trusted has Birth show any damage to the end of the log, at the price of writing the log twice.
	Trusted bool
	// Post runs an event in a later turn. It is never called within a turn.
	Post func(func())
	// Watch is loop.Watch. Without it, a goroutine writes the log.
	Watch watcher
	// OnWrite, if set, hears how long each write to the log took to become durable.
	OnWrite func(took time.Duration)
	// Fail is told, on any goroutine, that the store can't go on. That goroutine then stops for good, so that nothing
	// is answered from a failed read or write, and the store leaves its folder alone. Don't Close it.
	Fail func(error)
	Log  *slog.Logger
	FS   vfs.FS // nil means the machine's
}

// bulkBytes is how much of a large write goes to the disk at a time, since the log's next sync waits behind it.
const bulkBytes = 256 << 10

// engine is Pebble, and the handling of its failures.
type engine struct {
	db      *pebble.DB
	dir     string
	limits  limits
	options *pebble.Options
	files   *files
	fail    func(error)
	logger  *slog.Logger

	reclaimer reclaimer
	parity    *parityKeeper
}

// openEngine also gives the format that it found, or zero for a new store.
func openEngine(opts Options, limits limits) (e *engine, version int, err error) {
	e = &engine{dir: opts.Dir, limits: limits, files: newFiles(opts.FS), fail: opts.Fail, logger: opts.Log}
	e.files.check, e.reclaimer.weighed = e.check, make(chan struct{})
	if version, err = readFormat(e.files, opts.Dir); err != nil {
		return nil, 0, err
	}
	if version == 0 {
		if err := beginStore(e.files, opts.Dir); err != nil {
			return nil, 0, fmt.Errorf("make a store in %s: %w", opts.Dir, err)
		}
	} else if version < firstCountedFormat {
		if err := e.checkManifest(); isDamage(err) {
			return nil, 0, fmt.Errorf("%w: its manifest can't be read to the end: %w", ErrDamaged, err)
		} else if err != nil {
			return nil, 0, err
		}
	}
	options := e.pebbleOptions()
	options.EnsureDefaults()
	e.options, options.ErrorIfNotExists = options, version > 0
	e.parity = e.keepParity(options.EventListener)
	if e.db, err = pebble.Open(opts.Dir, options); err == nil {
		e.parity.start()
		return e, version, nil
	}
	// Opening to read writes nothing, so a full disk can't be why that fails too.
	if options.ReadOnly = true; version > 0 && isDamage(err) && isDamage(tryOpen(opts.Dir, options)) {
		return nil, 0, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil, 0, fmt.Errorf("open the store in %s: %w", opts.Dir, err)
}

func (e *engine) close() error {
	defer e.parity.stop()
	return e.db.Close()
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

func (e *engine) pebbleOptions() *pebble.Options {
	memory, weighed := e.limits.pebble, sync.OnceFunc(func() { close(e.reclaimer.weighed) })
	options := &pebble.Options{
		FS:                 e.files,
		Logger:             e,
		Merger:             adder,
		FormatMajorVersion: pebble.FormatValueSeparation,
		CacheSize:          memory, // Pebble counts its memtables against the cache
		MemTableSize:       uint64(min(max(memory/8, 1<<20), 16<<20)),
		// Stopping writes would in the end stop the node's turns, so compaction may fall far behind first.
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		L0CompactionThreshold:       hurriedDepth, // a compaction begins at half of it
		MaxOpenFiles:                e.limits.openFiles,
		LBaseMaxBytes:               e.limits.baseLevel,
		BytesPerSync:                bulkBytes,
		WALBytesPerSync:             bulkBytes,
		EventListener: &pebble.EventListener{
			BackgroundError:  e.stop,
			TableStatsLoaded: func(pebble.TableStatsInfo) { weighed() },
			DataCorruption:   func(info pebble.DataCorruptionInfo) { e.stop(fmt.Errorf("%w: %w", ErrDamaged, info.Details)) },
		},
	}
	// Expired request records make every new table dense with tombstones. Compacting for that alone more than doubles
	// a disk's writes, to save a twentieth of its space: see journal/decisions/storage/tombstones.md.
	options.Experimental.TombstoneDenseCompactionThreshold = -1
	options.Experimental.FileCacheShards = 1
	options.Experimental.SpanPolicyFunc = endTablesWithSlots
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// The usual scheduler wakes an idle process ten times a second to see whether the limit on compactions has risen. Ours is fixed.
	options.CompactionConcurrencyRange = func() (int, int) { return 1, 1 }
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	options.Levels[0].BlockSize = 16 << 10                  // writing a block wakes two threads
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // most request IDs are looked up in vain
	return options
}

func (e *engine) check(err error) {
	if err != nil {
		e.stop(err)
	}
}

func (e *engine) stop(err error) {
	lost := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, fs.ErrNotExist)
	if (lost || pebble.IsCorruptionError(err)) && !errors.Is(err, ErrDamaged) {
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
	e.logger.Error("store: " + strings.TrimSpace(fmt.Sprintf(format, args...)))
}

func (e *engine) Fatalf(format string, args ...any) { e.stop(fmt.Errorf(format, args...)) }
