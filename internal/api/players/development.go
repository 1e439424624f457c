package players

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

const devKeyID = "tagalong-development"

// Mint signs a player's token for development, and gives the key that checks it.
// The signing key is derived from the admin token, which no node stores, so only the admin can mint.
func Mint(adminToken, player string, expires time.Time) (token string, key ed25519.PublicKey, err error) {
	if err := CheckName(player); err != nil {
		return "", nil, err
	}
	seed := hmac.New(sha256.New, []byte(adminToken))
	seed.Write([]byte(devKeyID))
	signer := ed25519.NewKeyFromSeed(seed.Sum(nil))
	unsigned := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.RegisteredClaims{Subject: player, ExpiresAt: jwt.NewNumericDate(expires)})
	unsigned.Header["kid"] = devKeyID
	token, err = unsigned.SignedString(signer)
	return token, signer.Public().(ed25519.PublicKey), err
}
