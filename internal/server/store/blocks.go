package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// largeBlockBytes is where Pebble's own report of damage gets slow. Before it reports a bad block, it sums the block again
// for each of 320,000 bits that might have flipped: half a minute for a megabyte, in which the node answers nobody.
const largeBlockBytes = 64 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Open has a table's large blocks checked before Pebble sees them.
func (f *files) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, opts...)
	if err != nil || filepath.Ext(name) != tableExt {
		return file, err
	}
	return tableFile{file, name, f.check}, nil
}

type tableFile struct {
	vfs.File
	name  string
	check func(error)
}

// ReadAt relies on Pebble reading a local table one whole block at a time, each ending in its checksum.
func (t tableFile) ReadAt(block []byte, offset int64) (int, error) {
	n, err := t.read(block, offset)
	if n == len(block) && n > largeBlockBytes {
		const mask = 0xa282ead8
		if bits.RotateLeft32(crc32.Checksum(block[:n-4], castagnoli), -15)+mask != binary.LittleEndian.Uint32(block[n-4:]) {
			err = fmt.Errorf("%w: the block at %d in %s doesn't match its checksum", ErrDamaged, offset, t.name)
			t.check(err)
		}
	}
	return n, err
}
