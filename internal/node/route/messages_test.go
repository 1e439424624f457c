package route

import (
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

func FuzzACallKeepsItsCredential(f *testing.F) {
	f.Add(wire.Encode(&Call{Group: "f/g"}), "admin", uint64(0))
	f.Add(wire.Encode(&Call{Group: "f/g", Causal: Causal{Copied: 3}, Credential: call.Credential{Name: "server", Since: 1}}), "server_shop", uint64(1)<<50)
	f.Fuzz(func(t *testing.T, data []byte, name string, since uint64) {
		var sent, got Call
		if wire.Decode(data, &sent) != nil || name == "" {
			t.Skip()
		}
		sent.Credential = call.Credential{Name: name, Since: since}
		if err := wire.Decode(wire.Encode(&sent), &got); err != nil || got.Credential != sent.Credential {
			t.Fatalf("%+v is read as %+v: %v", sent.Credential, got.Credential, err)
		}
	})
}

func FuzzASponsorReadsBack(f *testing.F) {
	f.Add(uint8(2), uint64(1)<<63, uint32(7), "f/g", []byte{1, 8, 1})
	f.Fuzz(func(t *testing.T, runs uint8, payer uint64, number uint32, group string, garbage []byte) {
		var got OutboxMessage
		_ = wire.Decode(garbage, &got)
		sent := OutboxMessage{Number: 3, SenderMiB: runs, Sponsor: Sponsor{max(runs, 1), payer, number, state.Group(group)}}
		if err := wire.Decode(wire.Encode(&sent), &got); err != nil || got != sent {
			t.Fatalf("%+v is read as %+v: %v", sent, got, err)
		}
	})
}
