package pki

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"slices"
)

// A pass shows in a TLS hello that its sender is no stranger. It wins a place for the handshake, and nothing else.
// Anyone on the path can read one, so each has a higher stamp than its maker's last.

const stampBytes = 8

var (
	passContext = &ed25519.Options{Context: "tagalong pass 1"}
	errBadPass  = errors.New("the pass is not its certificate's")
)

// Pass makes a member's pass.
func (id Identity) Pass(stamp uint64) []byte {
	stamped := binary.BigEndian.AppendUint64(nil, stamp)
	signature, _ := id.Key.Sign(nil, stamped, passContext) // the context is short enough
	return slices.Concat(stamped, signature, id.Certificate)
}

// OpenPass checks a member's pass.
func (r Root) OpenPass(pass []byte) (_ Holder, stamp uint64, _ error) {
	const signed = stampBytes + ed25519.SignatureSize
	if len(pass) <= signed {
		return Holder{}, 0, errBadPass
	}
	holder, err := r.Verify(pass[signed:])
	if err != nil {
		return Holder{}, 0, err
	}
	leaf, _ := x509.ParseCertificate(pass[signed:]) // as Verify has
	if key, ok := leaf.PublicKey.(ed25519.PublicKey); !ok || ed25519.VerifyWithOptions(key, pass[:stampBytes], pass[stampBytes:signed], passContext) != nil {
		return Holder{}, 0, errBadPass
	}
	return holder, binary.BigEndian.Uint64(pass), nil
}

// JoinPass makes the pass of one that has the token of this hash. Each joiner chooses a number of its own.
func (h TokenHash) JoinPass(joiner, stamp uint64) []byte {
	const macBytes = 16
	pass := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, stamp), joiner)
	mac := hmac.New(sha256.New, h)
	mac.Write([]byte(passContext.Context))
	mac.Write(pass)
	return append(pass, mac.Sum(nil)[:macBytes]...)
}

// OpenJoinPass checks a joiner's pass against both join tokens.
func (t Trust) OpenJoinPass(pass []byte) (joiner, stamp uint64, ok bool) {
	if len(pass) < 2*stampBytes {
		return 0, 0, false
	}
	stamp, joiner = binary.BigEndian.Uint64(pass), binary.BigEndian.Uint64(pass[stampBytes:])
	return joiner, stamp, slices.ContainsFunc([]TokenUse{EdgeJoin, RegionalJoin}, func(use TokenUse) bool {
		hash := t.Tokens[use].Hash
		return len(hash) > 0 && hmac.Equal(pass, hash.JoinPass(joiner, stamp))
	})
}
