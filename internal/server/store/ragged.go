package store

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// The end of the log is ragged if a record has been begun there. That was torn, or else it was once whole and may have been relied on.
// Its label shows it, unless that is lost too. So a store that is trusted keeps the rest of its log blank, and takes anything else there for a record.

// blank is no pattern that a failing drive gives.
var blank = bytes.Repeat([]byte{0xa5, 0x3c}, blockBytes/2)

// ending is what Pebble keeps about the end of the log.
type ending struct {
	Dropped uint64 // the number of the last record that was dropped from a ragged end
	Blank   bool   // the last run kept the rest of the log so
}

// judgeEnd comes before the log loses the traces of its end.
func (e *engine) judgeEnd(l *log, end mark) error {
	_, _ = binary.Decode(e.reserved(endingKey), binary.LittleEndian, &e.ending) // most stores have none
	ragged, block := false, make([]byte, blockBytes)
	for _, file := range l.files {
		if file.replayed == file.size {
			continue
		}
		if _, err := file.ReadAt(block, file.replayed); err != nil {
			return err
		}
		if found, whole := readLabel(block[labelAt:], end.Secret); whole {
			ragged = ragged || found.record == end.Record
		} else {
			ragged = ragged || label{end.Record, file.size}.showsIn(block[labelAt:], end.Secret) || e.ending.Blank && !bytes.Equal(block, blank)
		}
	}
	if !ragged {
		return nil
	}
	e.logger.Warn("the last record of the store's log is torn or damaged, so the disk may lack something that it has said")
	return e.setEnding(ending{Dropped: end.Record})
}

func (e *engine) setEnding(to ending) error {
	if e.ending == to {
		return nil
	}
	e.ending = to
	value, _ := binary.Append(nil, binary.LittleEndian, to) // its size is fixed
	return e.db.Set(endingKey, value, pebble.Sync)
}

// blankLog follows the recovery of a trusted store.
func (e *engine) blankLog(l *log) error {
	if err := errors.Join(l.files[0].wipe(), l.files[1].wipe()); err != nil {
		return err
	}
	return e.setEnding(ending{e.ending.Dropped, true})
}

// wipe blanks a file whose records Pebble has taken.
func (f *logFile) wipe() error {
	used := f.used
	f.used = 0
	return f.fill(0, used)
}

// fill blanks whole blocks.
func (f *logFile) fill(from, to int64) error {
	for ; from < to; from += bulkBytes {
		n := min(bulkBytes, to-from)
		if _, err := f.WriteAt(bytes.Repeat(blank, int(n/blockBytes)), from); err != nil {
			return err
		}
		if _, err := f.SyncTo(from + n); err != nil {
			return err
		}
	}
	return f.SyncData()
}
