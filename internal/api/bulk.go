package api

import (
	"slices"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

// bulkWork is what a bulk endpoint does for one group. Hold and barrier are the request's.
type bulkWork func(n service.Node, item schema.BulkItem, hold time.Duration, barrier uint64, done func(archive []byte, err *call.Error))

func bulkExport(n service.Node, item schema.BulkItem, _ time.Duration, _ uint64, done func([]byte, *call.Error)) {
	n.BulkExport(item.Group, done)
}

func bulkImport(n service.Node, item schema.BulkItem, hold time.Duration, barrier uint64, done func([]byte, *call.Error)) {
	n.Under(barrier).BulkImport(item.Group, item.Archive, hold, func(err *call.Error) { done(nil, err) })
}

func bulkHold(n service.Node, item schema.BulkItem, hold time.Duration, barrier uint64, done func([]byte, *call.Error)) {
	n.Under(barrier).BulkHold(item.Group, hold, func(late bool, err *call.Error) {
		if late {
			done([]byte(schema.WrittenLate), err)
		} else {
			done(nil, err)
		}
	})
}

// inBulk serves an endpoint that works on many groups, each of which may take so many bytes to answer.
// The answer lists those that it has done. Why another was not done is for its own endpoint to say.
func (s *Server) inBulk(work bulkWork, answerBytes int) func(*exchange) *call.Error {
	return func(x *exchange) *call.Error {
		var holdMs int64
		if err := x.query("hold_ms", &holdMs); err != nil {
			return err
		}
		if holdMs < 0 || holdMs > call.MaxHold.Milliseconds() {
			return call.Errorf(call.BadRequest, "parameter hold_ms must be from 0 to %d", call.MaxHold.Milliseconds())
		}
		items, err := x.readBulk(answerBytes)
		if err != nil {
			return err
		}
		barrier := x.barrier()
		finished, err := Ask(x.Context(), s, func(n service.Node, done func([]schema.BulkItem, *call.Error)) {
			finished, left := make([]schema.BulkItem, 0, len(items)), len(items)
			for _, item := range items {
				work(n, item, time.Duration(holdMs)*time.Millisecond, barrier, func(archive []byte, err *call.Error) {
					if err == nil {
						finished = append(finished, schema.BulkItem{Group: item.Group, Archive: slices.Clone(archive)}) // it is part of a frame
					}
					if left--; left == 0 {
						done(finished, nil)
					}
				})
			}
		})
		if err != nil {
			return err
		}
		return x.sendBytes("application/octet-stream", schema.AppendBulk(nil, finished))
	}
}

// readBulk leaves half of the node's room for requests to calls.
func (x *exchange) readBulk(answerBytes int) ([]schema.BulkItem, *call.Error) {
	if err := x.takeSpare(socketCallBytes); err != nil {
		return nil, err
	}
	data, err := x.body("list of groups", schema.MaxBulkBytes)
	if err != nil {
		return nil, err
	}
	items, malformed := schema.ParseBulk(data)
	if malformed != nil {
		return nil, call.Errorf(call.BadRequest, "bad list of groups: %v", malformed)
	}
	if len(items) == 0 {
		return nil, call.Errorf(call.BadRequest, "the list of groups is empty")
	}
	for _, item := range items {
		if err := checkGroup(item.Group); err != nil {
			return nil, err
		}
	}
	return items, x.take(len(items) * (socketCallBytes + answerBytes))
}
