package copies

import (
	"bytes"
	"testing"

	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

func FuzzASubscriptionIsReadAsItWasWritten(f *testing.F) {
	for _, stream := range []*state.Stream{nil, {ID: 1}, {ID: 1, Doubted: 2}} {
		f.Add(wire.Encode(&Subscription{Stream: stream}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var written, read Subscription
		if wire.Decode(data, &written) != nil {
			return
		}
		data = wire.Encode(&written)
		if err := wire.Decode(data, &read); err != nil || !bytes.Equal(wire.Encode(&read), data) {
			t.Fatalf("%+v is read as %+v, %v", written, read, err)
		}
	})
}
