package store

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// recover commits what the log holds beyond Pebble, and starts the log afresh so that nothing follows a torn record.
func (e *engine) recover(l *log, version int) (err error) {
	e.dropIngestFiles()
	replayed := newLayer()
	var end mark
	if version >= firstLoggedFormat {
		if end, err = e.readMark(version); err != nil {
			return err
		}
		if end, err = l.replay(end, replayed); err != nil {
			return err
		}
	}
	if version < firstCountedFormat {
		end.Secret = rand.Uint64() | 1
	} else if err := l.checkEnd(end); err != nil {
		return err
	} else if err := e.judgeEnd(l, end, replayed); err != nil {
		return err
	}
	l.mark = mark{hash: rand.Uint64(), progress: progress{end.Secret, end.Record + 1, end.Layers + 1}}
	if err := e.commit(replayed, l.mark); err != nil || version == 0 {
		return err
	}
	if e.reclaimer.freed.Add(replayed.freed); version >= firstCountedFormat {
		return nil
	}
	// Pebble's log could outlive the layers that were never counted. A table can't, as the manifest names it after them.
	return e.ingest(newLayer(), l.mark)
}

// replay applies the records that follow a mark, which go on in the other file if Pebble had yet to take their layer.
func (l *log) replay(at mark, into *layer) (end mark, _ error) {
	headerBytes := recordHeaderBytes
	if at.Secret == 0 {
		headerBytes -= labelBytes
	}
	for _, file := range []*logFile{l.files[at.file], l.files[1-at.file]} {
		reader := file.reader()
		var record []byte
		for left := file.size; left > 0; left -= int64(len(record)) {
			header, err := reader.Peek(headerBytes)
			if err != nil {
				return at, err
			}
			claimed, used := binary.LittleEndian.Uint64(header), headerBytes+int(binary.LittleEndian.Uint32(header[8:]))
			if int64(wholeBlocks(used)) > left {
				break
			}
			record = slices.Grow(record[:0], wholeBlocks(used))[:wholeBlocks(used)]
			if _, err := io.ReadFull(reader, record); err != nil {
				return at, err
			}
			if seal(record[:used], at.hash) != claimed {
				break
			}
			if err := changes(record[headerBytes:used]).applyTo(into); err != nil {
				return at, err
			}
			at.hash = claimed
			at.Record++
			file.replayed += int64(len(record))
		}
	}
	return at, nil
}

func (f *logFile) reader() *bufio.Reader {
	return bufio.NewReaderSize(io.NewSectionReader(f, 0, f.size), 256<<10)
}

// checkEnd tells the end that a power cut leaves from damage. A record is begun only when the one before it is durable,
// so any trace of a later one shows that the record at which replay stopped was once whole.
//
// That leaves the loss of the very last records. The store is then as it was a moment earlier: an old disk, which its peers expose.
func (l *log) checkEnd(end mark) error {
	block := make([]byte, blockBytes)
	for _, file := range l.files {
		reader := file.reader()
		file.used = 0
		for i := range file.size / blockBytes {
			if _, err := io.ReadFull(reader, block); err != nil {
				return err
			}
			if !bytes.Equal(block, blank) {
				file.used = (i + 1) * blockBytes
			}
			switch found, ok := readLabel(block[labelAt:], end.Secret); {
			case !ok:
			case found.record > end.Record:
				return fmt.Errorf("%w: record %d of its log is lost, and %s goes on to record %d", ErrDamaged, end.Record, file.path, found.record)
			case found.fileBytes > file.size:
				return fmt.Errorf("%w: %s has been cut from %d bytes to %d", ErrDamaged, file.path, found.fileBytes, file.size)
			}
		}
	}
	return nil
}

// label is the part of a record that can be trusted without the records before it.
type label struct {
	record    uint64
	fileBytes int64
}

const labelBytes = 24

func (l label) writeTo(b []byte, secret uint64) {
	binary.LittleEndian.PutUint64(b, secret)
	binary.LittleEndian.PutUint64(b[8:], l.record)
	binary.LittleEndian.PutUint64(b[16:], uint64(l.fileBytes))
	binary.LittleEndian.PutUint64(b, xxhash.Sum64(b[:labelBytes]))
}

// showsIn reports whether either half of the label is in its place, so that no flipped bit can hide it.
func (l label) showsIn(b []byte, secret uint64) bool {
	var own [labelBytes]byte
	l.writeTo(own[:], secret)
	return [8]byte(b) == [8]byte(own[:]) || [16]byte(b[8:]) == [16]byte(own[8:])
}

func readLabel(b []byte, secret uint64) (l label, ok bool) {
	l = label{binary.LittleEndian.Uint64(b[8:]), int64(binary.LittleEndian.Uint64(b[16:]))}
	var genuine [labelBytes]byte
	l.writeTo(genuine[:], secret)
	return l, genuine == [labelBytes]byte(b)
}
