package client

import (
	"bytes"
	"context"
	"encoding/json"
	"iter"
	"time"

	"tagalong/internal/call"
)

// cursorPace lets items gather, since each step of a cursor counts as a call.
const cursorPace = 100 * time.Millisecond

// WatchSince gives each new item of a list once and in order, across changes of cell and outages.
// The argument and the result are JSON objects, and the cursor is a field of both: each result's goes into the next argument.
// After the first, a result is given only if its cursor has moved. A slow reader misses none.
func (c *Client) WatchSince(ctx context.Context, req Request, cursor string) iter.Seq2[Reply, error] {
	return func(yield func(Reply, error) bool) {
		req, argument := req, map[string]json.RawMessage{}
		if len(req.Argument) > 0 && json.Unmarshal(req.Argument, &argument) != nil || argument == nil {
			yield(Reply{}, call.Errorf(BadRequest, "the argument of a watch with a cursor must be a JSON object"))
			return
		}
		s := c.subscribe(req, nil) // which stays open while the reader has a reply, since it may count as attendance
		defer func() { s.op.abandon() }()
		for first := true; ; first = false {
			paced, got, failure := time.After(cursorPace), (*Reply)(nil), error(nil)
			s.read(ctx, func(reply Reply, err error) bool {
				var result map[string]json.RawMessage
				if err == nil && (json.Unmarshal(reply.Result, &result) != nil || result[cursor] == nil) {
					err = call.Errorf(BadRequest, "the result of %s has no field %q, which is the watch's cursor", req.Method, cursor)
				}
				if err != nil || first || reply.SessionLost || !bytes.Equal(result[cursor], argument[cursor]) {
					got, failure, argument[cursor] = &reply, err, result[cursor]
				}
				return got == nil
			})
			if failure != nil {
				yield(Reply{}, failure)
			}
			if failure != nil || got == nil || !yield(*got, nil) {
				return
			}
			req.Argument, _ = json.Marshal(argument) // its parts have been read as JSON
			select {
			case <-paced:
				s = c.subscribe(req, s)
			case <-ctx.Done():
				return
			}
		}
	}
}
