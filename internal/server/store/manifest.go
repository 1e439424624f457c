package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/wal"
)

// Pebble's manifest is a list of edits, each in chunks that stay within a block. A chunk is a checksum, a length, a type and its bytes.
const (
	manifestBlockBytes           = 32 << 10
	chunkLengthAt, chunkTypeAt   = 4, 6
	chunkHeaderBytes             = 7
	tagComparer, tagLog, tagFile = 1, 2, 3
	tagSequence, tagPreviousLog  = 4, 9
	firstSequence                = 10 // the number of a store's first write
)

var errLostEdits = errors.New("it ends before writes that came later")

// manifestEnd is what the edits that can be read add up to.
type manifestEnd struct {
	offset   int    // of the first that can't
	log      uint64 // Pebble's first log that is in no table
	sequence uint64 // the last number that Pebble had given to a write
}

// checkManifest stands in for the tally, the one time that a store without one is opened.
func (e *engine) checkManifest() error {
	found, err := pebble.Peek(e.dir, e.files)
	if err != nil || !found.Exists {
		return err
	}
	file, err := e.files.Open(found.ManifestFilename)
	if err != nil {
		return err
	}
	manifest, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	end, err := readEdits(manifest)
	if err == nil || !isTorn(manifest, end.offset) {
		return err
	}
	// In opening, Pebble names a log that it never makes. The one that it does make comes just before its options.
	opened, _ := strconv.ParseUint(strings.TrimPrefix(e.files.PathBase(found.OptionsFilename), "OPTIONS-"), 10, 64)
	return e.checkLogsFollow(end, max(end.log, opened))
}

func readEdits(manifest []byte) (end manifestEnd, _ error) {
	for records := record.NewReader(bytes.NewReader(manifest), 0); ; end.offset = int(records.Offset()) {
		next, err := records.Next()
		if err == io.EOF {
			return end, nil
		} else if err != nil {
			return end, err
		}
		edit, err := io.ReadAll(next)
		if err != nil {
			return end, err
		}
		end.take(bytes.NewBuffer(edit))
	}
}

// take reads the numbers that an edit begins with. Pebble's own decoder is internal.
func (m *manifestEnd) take(edit *bytes.Buffer) {
	for {
		tag, _ := binary.ReadUvarint(edit)
		switch value, _ := binary.ReadUvarint(edit); tag {
		case tagComparer:
			edit.Next(int(min(value, uint64(edit.Len()))))
		case tagLog:
			m.log = value
		case tagSequence:
			m.sequence = max(value, firstSequence-1)
		case tagFile, tagPreviousLog:
		default:
			return
		}
	}
}

// isTorn reports whether the edit at an offset is the last, and lacks its end or has zeros there, as after a power cut.
func isTorn(manifest []byte, offset int) bool {
	written := bytes.TrimRight(manifest, "\x00")
	chunk := written[min(max(offset, len(written)/manifestBlockBytes*manifestBlockBytes), len(written)):]
	if len(chunk) < chunkHeaderBytes {
		return true
	}
	var sum uint32
	for i := chunkTypeAt; i < len(chunk); i++ { // it is whole if any length fits its checksum
		sum = crc32.Update(sum, crc32.MakeTable(crc32.Castagnoli), chunk[i:i+1])
		if bits.RotateLeft32(sum, -15)+0xa282ead8 == binary.LittleEndian.Uint32(chunk) {
			return false
		}
	}
	return len(chunk) < chunkHeaderBytes+int(binary.LittleEndian.Uint16(chunk[chunkLengthAt:]))
}

// checkLogsFollow tells a torn edit from a cut that took durable ones with it. Pebble acts on an edit only once it is durable,
// so after a tear its logs still go on from the last whole one, with no write missing. Pebble itself notices a missing table.
func (e *engine) checkLogsFollow(end manifestEnd, firstLogBy uint64) error {
	logs, err := wal.Scan(wal.Dir{FS: e.files, Dirname: e.dir})
	if err != nil {
		return err
	}
	logs = slices.DeleteFunc(logs, func(log wal.LogicalLog) bool { return uint64(log.Num) < end.log })
	if len(logs) == 0 || uint64(logs[0].Num) > firstLogBy {
		return errLostEdits
	}
	var batches []batchrepr.Header
	for _, log := range logs {
		batches = append(batches, batchesIn(log)...)
	}
	for i := 1; i < len(batches); i++ {
		if uint64(batches[i].SeqNum) != uint64(batches[i-1].SeqNum)+uint64(batches[i-1].Count) {
			return errLostEdits
		}
	}
	if len(batches) == 0 || uint64(batches[0].SeqNum) <= end.sequence {
		return nil
	}
	// An ingested table has its number before the flush that makes way for it, so that flush's edit counts it already.
	flushed, err := e.lastInTables()
	if err == nil && (uint64(batches[0].SeqNum) > end.sequence+1 || flushed == end.sequence-1) {
		return errLostEdits
	}
	return err
}

// batchesIn stops at the first that can't be read. Pebble judges that end.
func batchesIn(log wal.LogicalLog) (batches []batchrepr.Header) {
	reader := log.OpenForRead()
	defer func() { _ = reader.Close() }()
	for {
		next, _, err := reader.NextRecord()
		if err != nil {
			return batches
		}
		batch, _ := io.ReadAll(next) // it is in memory
		if header, whole := batchrepr.ReadHeader(batch); whole {
			batches = append(batches, header)
		}
	}
}

// lastInTables gives the highest number of a write in the manifest's tables.
func (e *engine) lastInTables() (last uint64, _ error) {
	options := e.pebbleOptions()
	options.ReadOnly = true
	db, err := pebble.Open(e.dir, options)
	if err != nil {
		return 0, err
	}
	levels, err := db.SSTables()
	for _, tables := range levels {
		for _, table := range tables {
			last = max(last, uint64(table.LargestSeqNum))
		}
	}
	return last, errors.Join(err, db.Close())
}
