package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// A record starts on a block, so a torn write can't harm an earlier one.
	blockBytes        = 4096
	labelAt           = 12
	recordHeaderBytes = labelAt + labelBytes
	minLogBytes       = 1 << 20
	keptBufferBytes   = 512 << 10
)

// log is two files, filled in turn. They are written in place, so a sync has no metadata to wait for.
//
// A record is a hash, a length, a label and changes. Its hash covers the hash of the record before it, back to a random one,
// so the log ends at the first record that is torn or left from an earlier pass, and nothing can follow a hole.
type log struct {
	files  [2]*logFile
	writer *writer
	mark         // of the next record
	offset int64 // of the next record
	buffer []byte
}

type logFile struct {
	vfs.File
	path string
	size int64

	replayed int64 // the bytes that its last run had left to replay
	used     int64 // it is blank from here on
}

// openLog opens the log's files, or makes them. It calls wake, outside a turn, when a write may have ended.
func openLog(files *files, dir string, exists bool, watch watcher, wake func()) (l *log, err error) {
	l = &log{}
	for i := range l.files {
		if l.files[i], err = openLogFile(files, files.PathJoin(dir, fmt.Sprint("LOG-", i)), exists); err != nil {
			return nil, errors.Join(err, l.close())
		}
	}
	if !exists {
		if err := syncDir(files, dir); err != nil {
			return nil, errors.Join(err, l.close())
		}
	}
	l.writer = newWriter(l.files, files.real, watch, wake)
	return l, nil
}

func openLogFile(files *files, path string, exists bool) (f *logFile, err error) {
	f = &logFile{path: path}
	if !exists {
		if f.File, err = files.Create(path, vfs.WriteCategoryUnspecified); err != nil {
			return nil, err
		}
		return f, f.grow(minLogBytes)
	}
	info, err := files.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() < minLogBytes {
		return nil, fmt.Errorf("%w: %s is missing or cut short", ErrDamaged, path)
	}
	if err != nil {
		return nil, err
	}
	f.size = info.Size() / blockBytes * blockBytes
	f.used = f.size
	if f.File, err = files.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	return f, f.SyncData() // labels will state its size, which a run that was killed may have left unsynced
}

// grow doubles an idle file, up to a limit. It fills it, since the first write to space that is only reserved changes metadata.
func (f *logFile) grow(limit int64) error {
	had := f.size
	for size := min(max(2*had, minLogBytes), limit); f.size < size; {
		f.size += bulkBytes
	}
	return f.fill(had, f.size)
}

func wholeBlocks(bytes int) int { return (bytes + blockBytes - 1) / blockBytes * blockBytes }

func recordBytes(changes int) int { return wholeBlocks(recordHeaderBytes + changes) }

// isFull reports whether a record of so many bytes of changes would be the last that is sure to fit in the file.
func (l *log) isFull(changes int) bool {
	return l.offset+int64(recordBytes(changes))+maxUnloggedBytes/2 > l.files[l.file].size
}

// append starts the write of a record. The last must have ended.
func (l *log) append(c changes) {
	size := recordBytes(len(c))
	if cap(l.buffer) < size || cap(l.buffer) > keptBufferBytes {
		l.buffer = alignedBytes(size + size/4)
	}
	record := l.buffer[:size]
	binary.LittleEndian.PutUint32(record[8:], uint32(len(c)))
	label{l.Record, l.files[l.file].size}.writeTo(record[labelAt:], l.Secret)
	clear(record[recordHeaderBytes+copy(record[recordHeaderBytes:], c):])
	l.hash = seal(record[:recordHeaderBytes+len(c)], l.hash)
	l.writer.start(l.file, record, l.offset, l.offset+int64(size) <= l.files[l.file].size)
	l.offset += int64(size)
	l.Record++
}

// seal gives a record the hash that it has if it follows the one with the previous hash.
func seal(record []byte, previous uint64) uint64 {
	binary.LittleEndian.PutUint64(record, previous)
	hash := xxhash.Sum64(record)
	binary.LittleEndian.PutUint64(record, hash)
	return hash
}

func alignedBytes(size int) []byte {
	b := make([]byte, size+blockBytes)
	return b[-uintptr(unsafe.Pointer(&b[0]))%blockBytes:]
}

// switchFiles begins the next layer in the other file, and gives the one that it leaves.
func (l *log) switchFiles() *logFile {
	left := l.files[l.file]
	left.used = max(left.used, l.offset)
	l.file, l.offset = 1-l.file, 0
	l.Layers++
	return left
}

func (l *log) close() (err error) {
	if l.writer != nil {
		l.writer.close()
	}
	for _, file := range l.files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
