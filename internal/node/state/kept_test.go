package state

import (
	"testing"

	"tagalong/internal/function"
	"tagalong/internal/wire"
)

// An operator's ID names one key at most, and no other ID names that.
func FuzzKeptKey(f *testing.F) {
	for _, name := range []string{"w8-61ad841c-1", "w08-61ad841c-1", "w8-61AD841C-1", "w8-61ad841c-1 ", "w-1-0-1", "0123456789abcdef", ""} {
		f.Add(name, uint64(8), uint32(0x61ad841c), uint64(1))
	}
	f.Fuzz(func(t *testing.T, name string, stream uint64, nonce uint32, position uint64) {
		k := Kept{Stream: stream, Nonce: nonce, Write: Write{Position: position}}
		if KeptKey(k.Name()) != k.key() || (KeptKey(name) == k.key()) != (name == k.Name()) {
			t.Errorf("%q gives the key %q, and %q gives %q", name, KeptKey(name), k.Name(), KeptKey(k.Name()))
		}
	})
}

// An archive may bring any bytes.
func FuzzKeptWrite(f *testing.F) {
	k := Kept{Stream: 1, Write: Write{Position: 1, ID: ParseRequestID("a"), Effects: []function.Effect{putValue("v", 0), addTo(1, 0)}}}
	f.Add(wire.Encode(&k))
	k.Run = Run{Method: "put", Argument: []byte("{}"), shared: 1, offset: 1}
	f.Add(wire.Encode(&k))
	f.Fuzz(func(t *testing.T, stored []byte) {
		var k Kept
		if wire.Decode(stored, &k) != nil || !wellFormed(k.key(), stored) {
			return
		}
		if f := decodeFailed(k.key(), stored); KeptKey(f.ID) != k.key() || len(k.Argument()) < len(k.Run.Argument) {
			t.Errorf("%+v is listed as %q, with the argument %q", k, f.ID, k.Argument())
		}
	})
}
