package pki

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// Trust says which tokens and certificates a cluster accepts. It holds no secret, so every node keeps a copy, and the
// authority signs it, so no edge can change it. Copies merge: neither a race nor a replay of an old one undoes a change.
type Trust struct {
	Serial uint64             `json:"serial"` // rises with each change
	Tokens map[TokenUse]Token `json:"tokens"`
	// A node whose certificate has a serial below RenewBelow gets a new one. One below RefuseBelow is void.
	RenewBelow  uint64   `json:"renew_below"`
	RefuseBelow uint64   `json:"refuse_below"`
	Revoked     []string `json:"revoked"` // names, sorted, that are never let in again
	// Spared has a lower RefuseBelow for each node that was out during a rotation, until it has renewed.
	Spared map[string]uint64 `json:"spared,omitempty"`
}

// Token is the token that is good for some use, and the serial of the change that made it so. With no hash, none is.
type Token struct {
	Hash   TokenHash `json:"hash"`
	Serial uint64    `json:"serial"`
}

// Accepts reports whether token is the one for this use.
func (t Trust) Accepts(use TokenUse, token string) bool { return t.Tokens[use].Hash.Matches(token) }

// Admits says why a certificate's holder is no longer let in, or nil.
func (t Trust) Admits(holder Holder) error {
	if slices.Contains(t.Revoked, holder.Name) {
		return fmt.Errorf("the name %q was revoked", holder.Name)
	}
	if holder.Serial < t.leastSerial(holder.Name) {
		return fmt.Errorf("the certificate of %q was ended by a rotation", holder.Name)
	}
	return nil
}

func (t Trust) leastSerial(name string) uint64 {
	if least, spared := t.Spared[name]; spared {
		return least
	}
	return t.RefuseBelow
}

// Refusing gives the change that ends the certificates below a serial, but for those that some nodes may still use.
func (t Trust) Refusing(below uint64, spared []string) Trust {
	news := Trust{RefuseBelow: min(below, t.RenewBelow), Spared: map[string]uint64{}}
	for _, name := range spared {
		news.Spared[name] = t.leastSerial(name)
	}
	return news
}

// Merge gives a Trust with the changes of both.
func (t Trust) Merge(other Trust) Trust {
	merged := Trust{
		Serial:      max(t.Serial, other.Serial),
		Tokens:      map[TokenUse]Token{},
		RenewBelow:  max(t.RenewBelow, other.RenewBelow),
		RefuseBelow: max(t.RefuseBelow, other.RefuseBelow),
		Revoked:     slices.Concat(t.Revoked, other.Revoked),
		Spared:      map[string]uint64{},
	}
	slices.Sort(merged.Revoked)
	merged.Revoked = slices.Compact(merged.Revoked)
	for _, spared := range []map[string]uint64{t.Spared, other.Spared} {
		for name := range spared {
			merged.Spared[name] = max(t.leastSerial(name), other.leastSerial(name))
		}
	}
	maps.DeleteFunc(merged.Spared, func(_ string, least uint64) bool { return least >= merged.RefuseBelow })
	maps.Copy(merged.Tokens, t.Tokens)
	for use, token := range other.Tokens {
		if held := merged.Tokens[use]; cmp.Or(cmp.Compare(token.Serial, held.Serial), bytes.Compare(token.Hash, held.Hash)) > 0 {
			merged.Tokens[use] = token
		}
	}
	return merged
}

// Covers reports whether t has every change that other has.
func (t Trust) Covers(other Trust) bool { return reflect.DeepEqual(t.Merge(other), t.Merge(Trust{})) }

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
	if len(signed) < ed25519.SignatureSize || !r.signed(signed[ed25519.SignatureSize:], signed[:ed25519.SignatureSize], trustContext) {
		return Trust{}, errors.New("the trust record is not signed by this cluster's authority")
	}
	var trust Trust
	err := json.Unmarshal(signed[ed25519.SignatureSize:], &trust)
	return trust, err
}
