package state

import (
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/version"
)

var localID = ParseRequestID("01a2ff83-50ec-7000-8ba0-51494ea81e0b")

func withLocalKey(end int64) *Draft {
	d := busyGroup().draft()
	d.Cluster, d.Header.Level = version.Fifth, call.Causal
	d.Apply([]function.Effect{{Op: function.Put, Key: "local/k", Value: []byte("v"), At: end, Stamp: stampOf(localID, 1)}}, 0)
	return d
}

// A migration's effects have no stamps. It could otherwise never make room for the keys that it renames.
func TestADeleteWithNoStampLeavesATombstoneThatTakesNoRoom(t *testing.T) {
	d := withLocalKey(0)
	d.Apply([]function.Effect{{Op: function.Delete, Key: "local/k"}}, 0)
	if kept, _ := stampOfKey(d, "local/k"); kept != stampOf(localID, 1) || d.Header.Bytes != busyGroup().draft().Header.Bytes {
		t.Errorf("the stamp is %x, and the group has grown by %d bytes", kept, d.Header.Bytes-busyGroup().draft().Header.Bytes)
	}
}

func TestAnImportsTombstonesTakeNoRoomAndAnExpirysDo(t *testing.T) {
	empty := busyGroup().draft().Header.Bytes
	cleared, ended := withLocalKey(0), withLocalKey(2000)
	cleared.remove(valueKeys + "local/k")
	plain := busyGroup().draft()
	plain.Expire(2000)
	if ended.Expire(2000); cleared.Header.Bytes != empty || ended.Header.Bytes <= plain.Header.Bytes {
		t.Errorf("they take %d and %d bytes", cleared.Header.Bytes-empty, ended.Header.Bytes-plain.Header.Bytes)
	}
}

func TestAMergeThatOnlyBringsAnEndForwardIsNoSecondCall(t *testing.T) {
	d := withLocalKey(1<<47 + 4000)
	d.MergeWrite(new(Sheet), &SheetWrite{
		ID: localID, Digest: 1, Cause: Cause{Method: "enter"}, Effect: function.Effect{Op: function.Put, Key: "local/k", Value: []byte("v"), At: 1 << 47},
	})
	if end := endUnder(d, "local/k", stampOf(localID, 1)); end != 1<<47 || d.Cause != (Cause{Method: ExpireMethod}) {
		t.Errorf("the key ends at %d, by %+v", end, d.Cause)
	}
}
