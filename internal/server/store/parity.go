package store

import (
	"bufio"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A table may hold promises, which no other node could give back. So each has a parity file beside it: the XOR of its stripes,
// and then a checksum of each of its blocks. That rebuilds any bad blocks, unless two have the same place in their stripes.

const (
	stripeBytes         = 8 * blockBytes
	tableExt, parityExt = ".sst", ".parity"
	parityDraft         = "PARITY"
)

// parity is such a file's content.
type parity struct {
	content   []byte
	tableSize int64
}

func emptyParity(tableSize int64) parity {
	size := wholeBlocks(int(tableSize))
	return parity{make([]byte, min(size, stripeBytes)+size/blockBytes*crc32.Size), tableSize}
}

// column gives the part of the XOR that has the table's block at an offset.
func (p parity) column(at int64) []byte {
	return p.content[at%stripeBytes:][:min(blockBytes, p.tableSize-at)]
}

func (p parity) sum(at int64) []byte {
	return p.content[min(wholeBlocks(int(p.tableSize)), stripeBytes):][at/blockBytes*crc32.Size:]
}

func (p parity) matches(at int64, block []byte) bool {
	return binary.LittleEndian.Uint32(p.sum(at)) == crc32.Checksum(block, castagnoli)
}

// toggle adds a block to the XOR, or takes it out.
func (p parity) toggle(at int64, block []byte) { subtle.XORBytes(p.column(at), p.column(at), block) }

// eachBlock goes on past a block that can't be read.
func eachBlock(table io.ReaderAt, size int64, visit func(at int64, block []byte, err error)) {
	reader, buffer := bufio.NewReaderSize(io.NewSectionReader(table, 0, size), int(min(size, bulkBytes))), make([]byte, blockBytes)
	for at := int64(0); at < size; at += blockBytes {
		block := buffer[:min(blockBytes, size-at)]
		_, err := io.ReadFull(reader, block)
		if next := at + int64(len(block)); err != nil {
			_, err = table.ReadAt(block, at) // the fault may lie further on
			reader.Reset(io.NewSectionReader(table, next, size-next))
		}
		visit(at, block, err)
	}
}

// withTable opens a table, named without its extension, for plain reads.
func (f *files) withTable(stem string, use func(table io.ReaderAt, size int64) error) error {
	table, err := f.FS.Open(stem + tableExt)
	if err != nil {
		return err
	}
	info, err := table.Stat()
	if err == nil {
		err = use(table, info.Size())
	}
	return errors.Join(err, table.Close())
}

func (f *files) writeParity(stem string) error {
	return f.withTable(stem, func(table io.ReaderAt, size int64) (unread error) {
		p := emptyParity(size)
		eachBlock(table, size, func(at int64, block []byte, err error) {
			if err != nil {
				unread = err
			}
			p.toggle(at, block)
			binary.LittleEndian.PutUint32(p.sum(at), crc32.Checksum(block, castagnoli))
		})
		if unread != nil {
			return unread
		}
		return replaceFile(f, f.PathJoin(f.PathDir(stem), parityDraft), stem+parityExt, p.content)
	})
}

// Rebuild puts right those bad blocks of a closed or failed store's tables that their parity allows, and counts them.
func Rebuild(opts Options) (blocks int, _ error) {
	f := newFiles(opts.FS)
	names, failures := f.List(opts.Dir)
	for _, name := range names {
		if filepath.Ext(name) != parityExt {
			continue
		}
		rebuilt, err := f.rebuild(f.PathJoin(opts.Dir, strings.TrimSuffix(name, parityExt)))
		if blocks += rebuilt; !errors.Is(err, fs.ErrNotExist) {
			failures = errors.Join(failures, err)
		}
	}
	return blocks, failures
}

func (f *files) rebuild(stem string) (blocks int, _ error) {
	err := f.withTable(stem, func(table io.ReaderAt, size int64) error {
		p := emptyParity(size)
		stored, err := readFile(f, stem+parityExt, int64(len(p.content))+1)
		if err != nil || len(stored) != len(p.content) {
			return err
		}
		p.content = stored
		var bad []int64
		eachBlock(table, size, func(at int64, block []byte, err error) {
			if err == nil && p.matches(at, block) {
				p.toggle(at, block)
			} else {
				bad = append(bad, at)
			}
		})
		for _, at := range bad {
			if !p.matches(at, p.column(at)) {
				continue
			}
			if err := f.overwrite(stem+tableExt, p.column(at), at); err != nil {
				return err
			}
			blocks++
		}
		return nil
	})
	return blocks, err
}

// overwrite needs no care for a crash, since what it replaces is bad already.
func (f *files) overwrite(path string, block []byte, at int64) error {
	file, err := f.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(block, at)
	return errors.Join(err, file.SyncData(), file.Close())
}
