package history

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/segmentio/encoding/json"
)

// CompressedSuffix ends the name of a compressed history.
const CompressedSuffix = ".zst"

// Writer streams a history to a file. It is safe for concurrent use, keeps nothing that it is given,
// and holds its first error for Close.
type Writer struct {
	mu     sync.Mutex
	out    *bufio.Writer
	layers []io.Closer // under out, from the top down
	err    error
}

// Create starts a history at path. See Header for clockError.
func Create(path string, clockError time.Duration) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	var sink io.Writer = file
	layers := []io.Closer{file}
	if strings.HasSuffix(path, CompressedSuffix) {
		packer, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		sink, layers = packer, []io.Closer{packer, file}
	}
	w := &Writer{out: bufio.NewWriterSize(sink, 1<<20), layers: layers}
	w.write(Record{Header: &Header{Format: Format, ClockError: clockError}})
	return w, nil
}

// Function records what holds of a function.
func (w *Writer) Function(function Function) { w.write(Record{Function: &function}) }

// Group records what a group was at the start.
func (w *Writer) Group(group Group) { w.write(Record{Group: &group}) }

// Op records a finished request.
func (w *Writer) Op(op Op) { w.write(Record{Op: &op}) }

// DiskLoss records the loss of a disk.
func (w *Writer) DiskLoss(loss DiskLoss) { w.write(Record{DiskLoss: &loss}) }

// NewEra records a deploy, or anything else that may drop sheets.
func (w *Writer) NewEra(era NewEra) { w.write(Record{NewEra: &era}) }

var lineBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (w *Writer) write(record Record) {
	buffer := lineBuffers.Get().(*[]byte)
	defer lineBuffers.Put(buffer)
	// Escaping also compacts arguments and results, which keeps their line breaks out of the file.
	line, err := json.Append((*buffer)[:0], &record, json.EscapeHTML)
	*buffer = append(line, '\n')

	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		_, err = w.out.Write(*buffer)
	}
	if err != nil && w.err == nil {
		w.err = fmt.Errorf("write history: %w", err)
	}
}

// Close finishes the file, and reports whether every record reached it.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	errs := []error{w.err, w.out.Flush()}
	for _, layer := range w.layers {
		errs = append(errs, layer.Close())
	}
	return errors.Join(errs...)
}
