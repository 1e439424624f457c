// Package endpoint keeps the secrets of named endpoints, and sends them requests. Only regionals use it.
package endpoint

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"tagalong/internal/api/schema"
	"tagalong/internal/outbound"
)

// Vault seals endpoints under a key that it derives from the cluster's authority.
type Vault struct{ cipher cipher.AEAD }

// NewVault takes the authority's private key.
func NewVault(authority []byte) *Vault {
	// These fail only for other sizes.
	key, _ := hkdf.Key(sha256.New, authority, nil, "tagalong endpoints", 32)
	block, _ := aes.NewCipher(key)
	gcm, _ := cipher.NewGCMWithRandomNonce(block)
	return &Vault{gcm}
}

// Seal checks an endpoint's settings. Its error repeats no secret.
func (v *Vault) Seal(s schema.EndpointSettings) (outbound.Endpoint, error) {
	address, ok := parseURL(s.URL)
	if !ok {
		return outbound.Endpoint{}, errors.New(`the URL must be like https://HOST/PATH, with no space or "#"`)
	}
	if err := errors.Join(checkHeaders(s.Headers), checkSecrets(s.SigningSecrets), checkOAuth(s)); err != nil {
		return outbound.Endpoint{}, err
	}
	names := slices.Sorted(maps.Keys(s.Headers))
	if len(s.OAuth) > 0 {
		names = append(names, authorization+" (OAuth)")
	}
	plain, _ := json.Marshal(s) // has nothing that could fail
	return outbound.Endpoint{Origin: address.Scheme + "://" + address.Host, Headers: names, Sealed: v.cipher.Seal(nil, nil, plain, nil)}, nil
}

func parseURL(text string) (_ *url.URL, ok bool) {
	address, err := url.Parse(text)
	return address, err == nil && (address.Scheme == "https" || address.Scheme == "http") && address.Hostname() != "" && !strings.ContainsAny(text, "# ")
}

// Open gives what was sealed.
func (v *Vault) Open(sealed []byte) (s schema.EndpointSettings, _ error) {
	plain, err := v.cipher.Open(nil, nil, sealed, nil)
	if err != nil || json.Unmarshal(plain, &s) != nil {
		return s, errors.New("the endpoint's settings can't be read: set it again")
	}
	return s, nil
}

var (
	headerName = regexp.MustCompile("^[A-Za-z0-9!#$%&'*+.^_`|~-]+$")
	ownHeaders = []string{"Host", "Connection", "Content-Length", "Transfer-Encoding", keyHeader, idHeader, timeHeader, signatureHeader}
)

func checkHeaders(headers map[string]string) error {
	given := http.Header{}
	for name, value := range headers {
		switch given.Add(name, value); {
		case !headerName.MatchString(name):
			return errors.New("a header's name is empty, or holds a space or another character that HTTP forbids there")
		case slices.Contains(ownHeaders, http.CanonicalHeaderKey(name)):
			return fmt.Errorf("the header %s is the platform's to set", name)
		case len(given.Values(name)) > 1:
			return fmt.Errorf("the header %s is given twice", http.CanonicalHeaderKey(name))
		case strings.ContainsFunc(value, unicode.IsControl):
			return fmt.Errorf("the value of %s holds a control character", name)
		}
	}
	return nil
}

// Signing secrets are written as Standard Webhooks has it.
const secretPrefix = "whsec_"

// NewSecret makes a signing secret.
func NewSecret() string {
	key := make([]byte, 32)
	_, _ = rand.Read(key) // never fails
	return secretPrefix + base64.StdEncoding.EncodeToString(key)
}

func keyOf(secret string) ([]byte, error) {
	return base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, secretPrefix))
}

func checkSecrets(secrets []string) error {
	if len(secrets) > 2 {
		return errors.New("an endpoint has two signing secrets at most")
	}
	for _, secret := range secrets {
		if key, err := keyOf(secret); err != nil || len(key) < 24 || len(key) > 64 {
			return fmt.Errorf("a signing secret is %q and then 24 to 64 bytes in base64", secretPrefix)
		}
	}
	return nil
}
