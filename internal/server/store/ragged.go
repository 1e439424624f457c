package store

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"tagalong/internal/env"
)

// The end of the log is ragged if a record has been begun there. That was torn, or else it was once whole and may have been relied on.
// Its label shows it, unless that is lost too. So a store that is trusted keeps the rest of its log blank, and takes anything else there for a record.

// blank is no pattern that a failing drive gives.
var blank = bytes.Repeat([]byte{0xa5, 0x3c}, blockBytes/2)

// judgeEnd comes before the log loses the traces of its end. Like a copy, a store with a ragged one may be behind what it has said, so it forgets its birth.
func (e *engine) judgeEnd(l *log, end mark, replayed *layer) error {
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
			ragged = ragged || label{end.Record, file.size}.showsIn(block[labelAt:], end.Secret) || end.blank && !bytes.Equal(block, blank)
		}
	}
	if !ragged {
		return nil
	}
	e.logger.Warn("the last record of the store's log is torn or damaged, so the disk may lack something that it has said")
	replayed.apply(opDelete, []byte{env.BirthKey}, nil)
	return nil
}

// blankLog follows the recovery of a trusted store.
func (e *engine) blankLog(l *log) error {
	if err := errors.Join(l.files[0].wipe(), l.files[1].wipe()); err != nil {
		return err
	}
	l.blank = true
	return e.db.Set(progressKey, l.storedProgress(), pebble.Sync)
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
