package store

import (
	"bufio"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// gatheredFile is a table that is being written. Pebble would make a system call for each block, and so keep the runtime's monitor thread awake.
type gatheredFile struct {
	vfs.File
	buffer *bufio.Writer
}

func gather(file vfs.File) vfs.File { return gatheredFile{file, bufio.NewWriterSize(file, bulkBytes)} }

func (f gatheredFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

func (f gatheredFile) Sync() error     { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f gatheredFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }
func (f gatheredFile) Close() error    { return errors.Join(f.buffer.Flush(), f.File.Close()) }

func (f gatheredFile) SyncTo(length int64) (whole bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
