package players

import (
	"crypto/x509"
	"fmt"
	"hash/crc32"
	"slices"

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
func (l *Login) signerOf(token *jwt.Token, keys *keySet) Signer {
	if token.Header["kid"] == devKeyID {
		return hashSigner(l.devKey)
	}
	candidates := keys.candidates(token.Header).Keys
	for len(candidates) > 1 && l.settings.JWKSURL == "" {
		if _, err := parser.Parse(token.Raw, func(*jwt.Token) (any, error) { return candidates[0], nil }); err == nil {
			break
		}
		candidates = candidates[1:]
	}
	return l.signerWith(candidates[0])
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
