package check

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"runtime"
	"strings"
	"sync"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"tagalong/internal/tools/history"
)

// A history is dealt by group into buckets on disk, and each worker holds one bucket in memory.
const (
	bucketBytes      = 8 << 20
	maxBuckets       = 2048
	maxWorkers       = 8
	compressionGuess = 8
)

// Files checks the history that the files hold together. An error means that they could not be read.
func Files(ctx context.Context, paths []string, options Options) (report Report, err error) {
	count, err := bucketsFor(paths)
	if err != nil {
		return report, err
	}
	buckets := make([]*bucket, count)
	for i := range buckets {
		if buckets[i], err = newBucket(); err != nil {
			return report, err
		}
		defer func() { _ = buckets[i].file.Close() }()
	}
	world, err := deal(ctx, paths, buckets, options.Killed)
	if err != nil {
		return report, err
	}

	var mu sync.Mutex
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(min(runtime.GOMAXPROCS(0), maxWorkers))
	for _, b := range buckets {
		workers.Go(func() error {
			records, err := b.load()
			if err = errors.Join(err, ctx.Err()); err != nil {
				return err
			}
			part := world.judge(ctx, records, options)
			mu.Lock()
			defer mu.Unlock()
			report.merge(part)
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return Report{}, err
	}
	report.conclude(options)
	return report, nil
}

func bucketsFor(paths []string) (int, error) {
	var total int64
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return 0, err
		}
		size := info.Size()
		if strings.HasSuffix(path, history.CompressedSuffix) {
			size *= compressionGuess
		}
		total += size
	}
	return int(min(1+total/bucketBytes, maxBuckets)), nil
}

// deal reads several files at once. Only changes have an order, so those wait for the files before theirs.
func deal(ctx context.Context, paths []string, buckets []*bucket, killed int) (*circumstances, error) {
	world, seed := new(circumstances), maphash.MakeSeed()
	var mu sync.Mutex // guards world and killed
	dealFile := func(path string, awaitEarlier func()) error {
		return history.Lines(path, func(number int, line []byte) error {
			name, ok := history.PeekGroup(line)
			if !ok {
				record, err := history.Decode(bytes.Clone(line))
				switch {
				case err != nil:
					return fmt.Errorf("%s, line %d: %w", path, number, err)
				case record.Op != nil:
					name = []byte(record.Op.Group)
				case record.Group != nil:
					name = []byte(record.Group.Name)
				case record.Change != nil:
					awaitEarlier()
					name = []byte(record.Change.Name())
				case record.Dump != nil:
					name = []byte(record.Dump.Name)
				default:
					mu.Lock()
					defer mu.Unlock()
					world.note(record)
					return nil
				}
			}
			if number%4096 == 0 && ctx.Err() != nil {
				return ctx.Err()
			}
			return buckets[maphash.Bytes(seed, name)%uint64(len(buckets))].add(line)
		})
	}
	var dealers errgroup.Group
	dealers.SetLimit(min(runtime.GOMAXPROCS(0), maxWorkers))
	dealt := make([]chan struct{}, len(paths))
	for i, path := range paths {
		dealt[i] = make(chan struct{})
		dealers.Go(func() error {
			defer close(dealt[i])
			err := dealFile(path, sync.OnceFunc(func() {
				for _, earlier := range dealt[:i] {
					<-earlier
				}
			}))
			mu.Lock()
			defer mu.Unlock()
			if errors.Is(err, history.ErrBrokenOff) && killed > 0 {
				killed, err = killed-1, nil
			}
			return err
		})
	}
	return world, dealers.Wait()
}

type bucket struct {
	mu   sync.Mutex // while it is added to
	file *os.File
	out  *s2.Writer
	size int
}

func newBucket() (*bucket, error) {
	file, err := os.CreateTemp("", "tagalong-check-")
	if err != nil {
		return nil, err
	}
	// The file has no name from here on, so even a killed check leaves nothing behind.
	return &bucket{file: file, out: s2.NewWriter(file, s2.WriterConcurrency(1), s2.WriterBlockSize(32<<10))}, os.Remove(file.Name())
}

var newline = []byte{'\n'}

func (b *bucket) add(line []byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.size += len(line) + 1
	if _, err := b.out.Write(line); err != nil {
		return err
	}
	_, err := b.out.Write(newline)
	return err
}

func (b *bucket) load() ([]history.Record, error) {
	if err := b.out.Close(); err != nil {
		return nil, err
	}
	if _, err := b.file.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	text := make([]byte, b.size)
	if _, err := io.ReadFull(s2.NewReader(b.file), text); err != nil {
		return nil, err
	}
	records := make([]history.Record, 0, bytes.Count(text, newline))
	for line := range bytes.Lines(text) {
		record, err := history.Decode(line)
		if err != nil {
			return nil, fmt.Errorf("bad record %.200q: %w", line, err)
		}
		records = append(records, record)
	}
	return records, nil
}
