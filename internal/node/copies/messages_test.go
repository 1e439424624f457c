package copies

import (
	"bytes"
	"slices"
	"testing"

	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

func FuzzASubscriptionIsReadAsItWasWritten(f *testing.F) {
	for _, stream := range []*state.Stream{nil, {ID: 1}, {ID: 1, Lease: state.Lease{Floor: 2}}} {
		f.Add(wire.Encode(&Subscription{Stream: stream}), int64(0), uint64(0))
		f.Add(wire.Encode(&Subscription{Stream: stream}), int64(5), uint64(1))
	}
	f.Fuzz(func(t *testing.T, data []byte, at int64, version uint64) {
		var written, read Subscription
		if wire.Decode(data, &written) != nil {
			return
		}
		written.Read = Reads{{From: at, To: at, Version: version}, {To: at}}
		data = wire.Encode(&written)
		if err := wire.Decode(data, &read); err != nil || !slices.Equal(read.Read, written.Read) || !bytes.Equal(wire.Encode(&read), data) {
			t.Fatalf("%+v is read as %+v, %v", written, read, err)
		}
	})
}
