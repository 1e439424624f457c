package pki

import (
	"crypto/ed25519"
	"crypto/x509"
)

// statementContext keeps a signature on a node's statement from standing for any other, or in another cluster of the same secrets.
func statementContext(founding string) *ed25519.Options {
	return &ed25519.Options{Context: "tagalong statement 1 " + founding}
}

// SignFor signs a statement for the cluster of one founding.
func (a Authority) SignFor(founding string, statement []byte) []byte {
	signature, _ := a.Key.Sign(nil, statement, statementContext(founding)) // the context is short enough
	return signature
}

// SignedFor checks a signature of SignFor.
func (r Root) SignedFor(founding string, statement, signature []byte) bool {
	return r.signed(statement, signature, statementContext(founding))
}

func (r Root) signed(message, signature []byte, context *ed25519.Options) bool {
	root, err := x509.ParseCertificate(r)
	if err != nil {
		return false
	}
	key, ok := root.PublicKey.(ed25519.PublicKey)
	return ok && ed25519.VerifyWithOptions(key, message, signature, context) == nil
}
