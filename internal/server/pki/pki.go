// Package pki is a cluster's certificate authority and the certificates by which its nodes know each other.
//
// Certificates don't expire, because a box with a wrong clock must still get in. They carry the serial of the
// cluster's Trust under which they were issued, and a later Trust ends them.
package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"tagalong/internal/member"
)

var (
	notBefore = time.Unix(0, 0)
	notAfter  = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC) // RFC 5280's "no expiry"
)

// Root is the authority's certificate, in DER. It names the cluster.
type Root []byte

// Fingerprint lets a join token say which cluster it is for.
func (r Root) Fingerprint() [sha256.Size]byte { return sha256.Sum256(r) }

// Authority issues certificates and signs the Trust. Only regionals hold it.
type Authority struct {
	Root Root               `json:"root"`
	Key  ed25519.PrivateKey `json:"key"`
}

// NewAuthority makes the authority of a new cluster.
func NewAuthority() (Authority, error) {
	public, key := NewKey()
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "Tagalong cluster " + rand.Text()[:8]},
		NotBefore: notBefore, NotAfter: notAfter,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
		KeyUsage: x509.KeyUsageCertSign,
	}
	root, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
	return Authority{Root: root, Key: key}, err
}

// NewKey makes a key pair.
func NewKey() (ed25519.PublicKey, ed25519.PrivateKey) {
	public, private, _ := ed25519.GenerateKey(nil) // fails only if its source does, and the default one can't
	return public, private
}

// Holder is what a certificate says about its node.
type Holder struct {
	Name   string
	Kind   member.Kind
	Serial uint64 // of the Trust at the time of issue
	// Founding tells apart clusters that were founded from the same secrets. Earlier releases' clusters have none.
	Founding string
}

// Issue certifies that key belongs to holder, and gives the certificate in DER.
func (a Authority) Issue(holder Holder, key ed25519.PublicKey) ([]byte, error) {
	root, err := x509.ParseCertificate(a.Root)
	if err != nil {
		return nil, err
	}
	if len(key) != ed25519.PublicKeySize || len(a.Key) != ed25519.PrivateKeySize {
		return nil, errors.New("not an Ed25519 key")
	}
	return x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject: pkix.Name{
			CommonName:         holder.Name,
			Organization:       strings.Fields(holder.Founding),
			OrganizationalUnit: []string{string(holder.Kind)},
			SerialNumber:       strconv.FormatUint(holder.Serial, 10),
		},
		NotBefore: notBefore, NotAfter: notAfter,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, root, key, a.Key)
}

// Verify checks that this authority issued the certificate, given in DER, and says to whom.
func (r Root) Verify(certificate []byte) (Holder, error) {
	root, err := x509.ParseCertificate(r)
	if err != nil {
		return Holder{}, err
	}
	leaf, err := x509.ParseCertificate(certificate)
	if err != nil {
		return Holder{}, err
	}
	if err := leaf.CheckSignatureFrom(root); err != nil {
		return Holder{}, fmt.Errorf("the certificate of %q is not from this cluster", leaf.Subject.CommonName)
	}
	return HolderOf(leaf)
}

// HolderOf reads a certificate that has been verified.
func HolderOf(leaf *x509.Certificate) (Holder, error) {
	serial, err := strconv.ParseUint(leaf.Subject.SerialNumber, 10, 64)
	if err != nil || len(leaf.Subject.OrganizationalUnit) != 1 {
		return Holder{}, fmt.Errorf("the certificate of %q is not a node's", leaf.Subject.CommonName)
	}
	return Holder{leaf.Subject.CommonName, member.Kind(leaf.Subject.OrganizationalUnit[0]), serial, strings.Join(leaf.Subject.Organization, "")}, nil
}

// Identity is one node's certificate and key, and the root that it trusts.
type Identity struct {
	Root        Root               `json:"root"`
	Certificate []byte             `json:"certificate"`
	Key         ed25519.PrivateKey `json:"key"`
}

// NewIdentity makes a key and certifies it.
func (a Authority) NewIdentity(holder Holder) (Identity, error) {
	public, key := NewKey()
	certificate, err := a.Issue(holder, public)
	return Identity{Root: a.Root, Certificate: certificate, Key: key}, err
}

// Holder checks that the identity's parts belong together, and says whose it is.
func (id Identity) Holder() (Holder, error) {
	leaf, err := x509.ParseCertificate(id.Certificate)
	if err != nil {
		return Holder{}, err
	}
	if len(id.Key) != ed25519.PrivateKeySize || !ed25519.NewKeyFromSeed(id.Key.Seed()).Equal(id.Key) ||
		!id.Key.Public().(ed25519.PublicKey).Equal(leaf.PublicKey) {
		return Holder{}, errors.New("the key is not the certificate's")
	}
	return id.Root.Verify(id.Certificate)
}

// Founding is that of an identity which Holder has checked.
func (id Identity) Founding() string {
	leaf, err := x509.ParseCertificate(id.Certificate)
	if err != nil {
		return ""
	}
	holder, _ := HolderOf(leaf)
	return holder.Founding
}

// TLS gives the identity as TLS presents it. The root goes along for joiners, which know only its fingerprint.
func (id Identity) TLS() tls.Certificate {
	return tls.Certificate{Certificate: [][]byte{id.Certificate, id.Root}, PrivateKey: id.Key}
}
