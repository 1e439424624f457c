package pki

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"strings"

	"tagalong/internal/member"
)

// TokenHash recognises a token without revealing it. Tokens are random, so they need no salt or stretching.
type TokenHash []byte

// HashToken gives what nodes keep of a token.
func HashToken(token string) TokenHash {
	sum := sha256.Sum256([]byte(token))
	return sum[:]
}

// Matches reports whether this is the token's hash.
func (h TokenHash) Matches(token string) bool {
	sum := sha256.Sum256([]byte(token))
	return subtle.ConstantTimeCompare(h, sum[:]) == 1
}

// NewAdminToken makes a bearer token.
func NewAdminToken() string { return "admin-" + rand.Text() }

// NewJoinToken makes a token that admits nodes of one kind. It names the root, so a joiner can tell a true seed.
func NewJoinToken(root Root, kind member.Kind) string {
	fingerprint := root.Fingerprint()
	return strings.Join([]string{"join", string(kind), hex.EncodeToString(fingerprint[:]), rand.Text()}, "-")
}

// ParseJoinToken gives the kind of node that a token admits, and the fingerprint of its cluster's root.
func ParseJoinToken(token string) (kind member.Kind, fingerprint [sha256.Size]byte, err error) {
	if parts := strings.Split(token, "-"); len(parts) == 4 && parts[0] == "join" {
		if sum, err := hex.DecodeString(parts[2]); err == nil && len(sum) == sha256.Size {
			return member.Kind(parts[1]), [sha256.Size]byte(sum), nil
		}
	}
	return "", fingerprint, errors.New("that is not a join token: those start with join-edge- or join-regional-")
}
