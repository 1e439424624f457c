package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"

	"tagalong/internal/member"
)

// Trust says which tokens and certificates a cluster accepts. It holds no secret, so every node keeps a copy;
// the authority signs it, so no edge can change it.
type Trust struct {
	Serial uint64 `json:"serial"` // rises with each change

	AdminToken TokenHash                 `json:"admin_token"`
	JoinTokens map[member.Kind]TokenHash `json:"join_tokens"`

	// A node whose certificate has a serial below RenewBelow gets a new one. One below RefuseBelow is void.
	RenewBelow  uint64 `json:"renew_below"`
	RefuseBelow uint64 `json:"refuse_below"`
	// Revoked is RefuseBelow for single nodes, by name.
	Revoked map[string]uint64 `json:"revoked,omitempty"`
}

// Admits says why a certificate's holder is no longer let in, or nil.
func (t Trust) Admits(holder Holder) error {
	if holder.Serial < t.Revoked[holder.Name] {
		return fmt.Errorf("the certificate of %q was revoked", holder.Name)
	}
	if holder.Serial < t.RefuseBelow {
		return fmt.Errorf("the certificate of %q was ended by a rotation", holder.Name)
	}
	return nil
}

// SignedTrust is a signature followed by a Trust in JSON.
type SignedTrust []byte

// trustContext keeps a signature on a Trust from standing for one on a certificate.
var trustContext = &ed25519.Options{Context: "tagalong trust 1"}

// Sign makes trust fit to be sent to nodes.
func (a Authority) Sign(trust Trust) (SignedTrust, error) {
	text, err := json.Marshal(trust)
	if err != nil {
		return nil, err
	}
	signature, err := a.Key.Sign(nil, text, trustContext)
	return append(signature, text...), err
}

// Open checks that this authority signed the Trust.
func (r Root) Open(signed SignedTrust) (Trust, error) {
	root, err := x509.ParseCertificate(r)
	if err != nil {
		return Trust{}, err
	}
	key, ok := root.PublicKey.(ed25519.PublicKey)
	if !ok || len(signed) < ed25519.SignatureSize ||
		ed25519.VerifyWithOptions(key, signed[ed25519.SignatureSize:], signed[:ed25519.SignatureSize], trustContext) != nil {
		return Trust{}, errors.New("the trust record is not signed by this cluster's authority")
	}
	var trust Trust
	err = json.Unmarshal(signed[ed25519.SignatureSize:], &trust)
	return trust, err
}
