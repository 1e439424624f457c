package feed

import (
	"encoding/binary"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// CheckReader refuses a name that a function's code doesn't have.
func (p Policy) CheckReader(function, name string) *call.Error {
	if slices.Contains(p.Readers, name) {
		return nil
	}
	return call.Errorf(call.NotFound, "the feed of %q has no reader %.64q: name it with CompleteFeed in Go or `feed: { complete: [...] }` in TypeScript, and deploy it", function, name)
}

// ErrNoFeed is for a function that has never had one.
func ErrNoFeed(function string) *call.Error {
	return call.Errorf(call.NotFound, "function %q has no feed: declare .Feed() in Go or `feed: true` in TypeScript, and deploy it", function)
}

func errNoCursor(function, text string) *call.Error {
	return call.Errorf(call.BadRequest, "%.40q is not a cursor that the feed of %q gave", text, function)
}

// placeOf is the argument of an acknowledgement.
func placeOf(position uint64, reader string) []byte {
	return append(binary.AppendUvarint(nil, position), reader...)
}

// Acknowledge implements AcknowledgeFeed of service.Changes. A shard that misses it only keeps its changes for longer.
func (send Send) Acknowledge(function string, history state.History, reader, text string, done func(*call.Error)) {
	var at cursor
	if text == "" || !at.parse(function, text) {
		done(errNoCursor(function, text))
		return
	}
	if at.history != history {
		done(call.Errorf(call.Conflict, "the cursor is from before a loss was accepted, or from another cluster"))
		return
	}
	awaited, failure := 1, (*call.Error)(nil)
	ended := func(a *route.Answer) {
		if a.Err != nil {
			failure = a.Err
		}
		if awaited--; awaited == 0 {
			done(failure)
		}
	}
	for n, position := range at.positions {
		if position != 0 {
			awaited++
			send(&route.Call{Group: Shard(function, n), Method: ackMethod, Argument: placeOf(position, reader)}, route.Options{Writes: true, Timeout: readTimeout}, ended)
		}
	}
	ended(new(route.Answer))
}

// Show implements ShowFeed of service.Changes.
func (send Send) Show(function string, p Policy, done func(service.FeedStatus, *call.Error)) {
	status := service.FeedStatus{KeepSeconds: int64(p.Keep / time.Second), MaxBytes: p.Bytes, Readers: []service.FeedReader{}}
	for _, name := range p.Readers {
		status.Readers = append(status.Readers, service.FeedReader{Name: name, Dropped: slices.Contains(p.Dropped, name)})
	}
	awaited, failure := service.FeedShards, (*call.Error)(nil)
	for n := range service.FeedShards {
		send(&route.Call{Group: Shard(function, n), Method: lookMethod}, route.Options{Timeout: readTimeout}, func(a *route.Answer) {
			var e extent
			switch {
			case a.Absent:
				failure = ErrNoFeed(function)
			case a.Err != nil || wire.Decode(a.Result, &e) != nil:
				status.Silent++
			default:
				e.adopt(p)
				e.addTo(&status)
			}
			if awaited--; awaited == 0 {
				done(status, failure)
			}
		})
	}
}

func (e *extent) addTo(status *service.FeedStatus) {
	status.Bytes += e.End - e.oldest()
	for i := range status.Readers {
		shown := &status.Readers[i]
		if r := e.reader(shown.Name); r != nil {
			shown.BehindBytes += e.End - max(r.Cursor, e.oldest())
			shown.Percent = max(shown.Percent, e.percentHeld(r))
		}
	}
}
