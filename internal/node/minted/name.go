// Package minted writes and reads the names that a cluster mints: a prefix, a tilde, and a signed account of the group's birth.
//
// Since the name says all that a birth decides, every attempt at one makes the same group, and none need ask the directory.
// To any other cluster, and with any character changed, it is a name like those that users choose.
package minted

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// MaxPrefixBytes leaves room for the rest of any name.
const MaxPrefixBytes = call.MaxNameBytes - 128

const (
	separator      = "~"
	format         = 1
	signatureBytes = 12 // whole characters of base64
	signatureChars = signatureBytes / 3 * 4
)

var alphabet = base64.RawURLEncoding

// Birth is what a name says of its group. Names are stored, so its encoding is a format.
type Birth struct {
	Nonce   uint64
	Level   call.Level
	Voters  []state.VoterID // the first leads
	Catalog uint64          // the version that the minting node had
	At      int64           // Unix seconds; only a hint of where to look first
	Ends    int64           // the same, plus its function's life span if that has one. Unless it is zero, the name may be refused from then on
}

// Code implements wire.Value.
func (b *Birth) Code(c *wire.Coder) {
	version := uint8(format)
	wire.Uint(c, &version)
	wire.Fixed64(c, &b.Nonce)
	wire.Uint(c, &b.Level)
	wire.Uint(c, &b.Catalog)
	wire.Int(c, &b.At)
	wire.Slice(c, &b.Voters)
	if wire.More(c, b.Ends != 0) {
		wire.Int(c, &b.Ends)
	}
	c.Require(func() bool { return version == format && len(b.Voters) > 0 })
}

// Name gives the group of a function that is to have this birth.
func (b *Birth) Name(key []byte, function, prefix string) state.Group {
	unsigned := state.GroupOf(call.Group{Function: function, Name: prefix + separator + alphabet.EncodeToString(wire.Encode(b))})
	return unsigned + state.Group(sign(key, unsigned))
}

// Parse reads a name that has the shape of a minted one. Only Signed can tell whether it is.
func Parse(group state.Group) (*Birth, bool) {
	start, end := strings.LastIndex(string(group), separator)+1, len(group)-signatureChars
	if start == 0 || start >= end || group.System() {
		return nil, false
	}
	b := new(Birth)
	data, err := alphabet.DecodeString(string(group[start:end]))
	return b, err == nil && wire.Decode(data, b) == nil
}

// Signed reports whether a name was minted with the key.
func Signed(key []byte, group state.Group) bool {
	end := max(len(group)-signatureChars, 0)
	return hmac.Equal([]byte(group[end:]), []byte(sign(key, group[:end])))
}

func sign(key []byte, unsigned state.Group) string {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(unsigned))
	return alphabet.EncodeToString(mac.Sum(nil)[:signatureBytes])
}
