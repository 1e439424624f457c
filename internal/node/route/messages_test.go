package route

import (
	"testing"

	"tagalong/internal/call"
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
