package apitest

import (
	"time"

	"tagalong/internal/call"
)

func (n inner) BulkExport(group call.Group, done func([]byte, *call.Error)) { n.Export(group, done) }

func (n inner) BulkImport(group call.Group, archive []byte, _ time.Duration, done func(*call.Error)) {
	n.Import(group, archive, done)
}

func (n inner) BulkHold(group call.Group, d time.Duration, done func(bool, *call.Error)) {
	n.Hold(group, d, done)
}

func (n inner) Hold(group call.Group, d time.Duration, done func(bool, *call.Error)) {
	n.HoldMessages(group, d, func(err *call.Error) { done(false, err) })
}
