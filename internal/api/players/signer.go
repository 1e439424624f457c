package players

import (
	"context"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// A Signer stands for all that the settings must keep for a token to stay good: its issuer, its audience and its key.
// Keys that are fetched count by their URL, since each node fetches them at its own time.
type Signer uint32

func hashSigner(parts ...any) Signer {
	return Signer(crc32.ChecksumIEEE(fmt.Appendf(nil, "%q", parts)))
}

func (l *Login) signerWith(key any) Signer {
	var encoded []byte
	if l.settings.JWKSURL == "" {
		encoded, _ = x509.MarshalPKIXPublicKey(key) // it has every kind that is parsed
	}
	return hashSigner(l.settings.Issuer, l.settings.Audience, l.settings.JWKSURL, encoded)
}

// signerOf takes a token that has been verified.
func (l *Login) signerOf(token *jwt.Token, keys *keySet) (Signer, FetchedKey) {
	if token.Header["kid"] == devKeyID {
		return hashSigner(l.devKey), ""
	}
	candidates := keys.candidates(token.Header).Keys
	for len(candidates) > 1 {
		if _, err := parser.Parse(token.Raw, func(*jwt.Token) (any, error) { return candidates[0], nil }); err == nil {
			break
		}
		candidates = candidates[1:]
	}
	if l.settings.JWKSURL == "" {
		return l.signerWith(candidates[0]), ""
	}
	return l.signerWith(nil), FetchedKey(binary.BigEndian.AppendUint32([]byte(hashKey(candidates[0])), uint32(keys.seenAt.Unix())))
}

func (l *Login) allSigners() []Signer {
	signers := []Signer{hashSigner(l.devKey)}
	if l.settings.JWKSURL != "" {
		return append(signers, l.signerWith(nil))
	}
	if set := l.keys.current.Load(); set != nil {
		for _, k := range set.keys {
			signers = append(signers, l.signerWith(k.public))
		}
	}
	return signers
}

// Takes reports whether these settings take a signer's tokens.
func (l *Login) Takes(signer Signer) bool { return slices.Contains(l.signers, signer) }

// A FetchedKey is a hash of a key from the login service, and then the second by which a node had seen it there. It is empty for any other key.
type FetchedKey string

const keyHashBytes = 4

func hashKey(public any) string {
	encoded, _ := x509.MarshalPKIXPublicKey(public)
	return string(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(encoded)))
}

// Dropped reports whether the login service lacked a key in a fetch that began after the key was seen.
func (k *Keys) Dropped(f FetchedKey) bool {
	began, set := k.fetchBegan.Load(), k.current.Load()
	if len(f) != keyHashBytes+4 || set == nil || slices.ContainsFunc(set.keys, func(k key) bool { return k.hash == string(f[:keyHashBytes]) }) {
		return false
	}
	return began > int64(binary.BigEndian.Uint32([]byte(f[keyHashBytes:])))
}

// Doubt has the keys fetched again soon. It never blocks.
func (k *Keys) Doubt() { go func() { _ = k.Refresh(context.Background(), time.Now()) }() }
