package sandbox

import (
	"testing"

	"tagalong/guest/entry"
)

func TestRawImportsStartACounterWithALifetime(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.load(build(t, "testdata/raw"))
	for start, want := range map[string]string{
		"":                                 `"\x01\x00\x00\x00\x00\x00\x00\x00"`,
		"0":                                `"\x01\x00\x00\x00\x00\x00\x00\x00"`,
		"\x00\x00\x00\x00\x00\x00\x00\x00": `"\x01\x00\x00\x00\x00\x00\x00\x00"`,
		"\x04\x00\x00\x00\x00\x00\x00\x00": `"\x05\x00\x00\x00\x00\x00\x00\x00"`,
	} {
		if add := r.want(r.invocation(hash, "raw.start", start), want).Effects[1]; add.At != testTime.UnixMilli()+1000 {
			t.Errorf("after a put of %q, the add is %+v", start, add)
		}
	}
	r.wantFailure(r.invocation(hash, "raw.start", "12345678"), `can't add 1 to "k"`, "eight bytes of text")
	r.wantFailure(r.invocation(hash, "raw.start", "lantern"), `can't add 1 to "k"`, "not a 64-bit integer")
}

func TestRawImportsRefuseACountPast64Bits(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.load(build(t, "testdata/raw"))
	r.state.values["k"] = entry.Entry{Kind: entry.Value, Bytes: []byte("18446744073709551614")}
	r.wantFailure(r.invocation(hash, "raw.size", ""), `can't count "k"`, "overflow")
}
