package players

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"
)

// A keySet is the keys of a JWK set (RFC 7517) that can check a signature.
type keySet struct {
	keys      []key
	hasSecret bool      // among all its keys
	seenAt    time.Time // by the time that tokens go by
}

type key struct {
	id, algorithm string
	public        any
	hash          string
}

// object is a JSON object whose members are matched by their exact names. A struct would take "KID" for "kid".
type object map[string]any

func (o object) text(name string) string {
	text, _ := o[name].(string)
	return text
}

// algorithm gives one name for the two of an Ed25519 signature.
func (o object) algorithm() string { return strings.Replace(o.text("alg"), "Ed25519", "EdDSA", 1) }

// parseKeySet skips the keys that it can't use, so that one odd key doesn't lock out the players of the others.
func parseKeySet(text []byte) (*keySet, error) {
	var document object
	if err := json.Unmarshal(text, &document); err != nil {
		return nil, err
	}
	members, ok := document["keys"].([]any)
	if !ok {
		return nil, errors.New(`it has no list "keys"`)
	}
	set := new(keySet)
	for _, member := range members {
		fields, _ := member.(map[string]any)
		set.hasSecret = set.hasSecret || fields["d"] != nil || fields["k"] != nil
		if k, ok := parseKey(fields); ok {
			set.keys = append(set.keys, k)
		}
	}
	return set, nil
}

func parseKey(o object) (_ key, usable bool) {
	operations, limited := o["key_ops"].([]any)
	if o.text("use") == "enc" || limited && !slices.Contains(operations, any("verify")) {
		return key{}, false
	}
	jwk, err := jwkset.NewJWKFromMarshal(jwkset.JWKMarshal{
		KTY: jwkset.KTY(o.text("kty")), CRV: jwkset.CRV(o.text("crv")), X: o.text("x"), Y: o.text("y"), N: o.text("n"), E: o.text("e"),
	}, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{SkipAll: true})
	if err != nil {
		return key{}, false
	}
	return key{o.text("kid"), o.algorithm(), jwk.Key(), hashKey(jwk.Key())}, true
}

// candidates gives the keys that may have signed a token. An ID and an algorithm count only where both give one.
func (s *keySet) candidates(header object) (found jwt.VerificationKeySet) {
	id, algorithm := header.text("kid"), header.algorithm()
	for _, k := range s.keys {
		if agree(id, k.id) && agree(algorithm, k.algorithm) {
			found.Keys = append(found.Keys, k.public)
		}
	}
	return found
}

func agree(a, b string) bool { return a == "" || b == "" || a == b }
