package sim

import (
	"bytes"
	"crypto/sha256"

	"tagalong/internal/member"
)

// Regional is part of env.Authority.
func (p *process) Regional(node string) bool {
	m := p.byName[node]
	return m != nil && m.Kind == member.Regional
}

// Sign is part of env.Authority. A hash is much quicker than a signature, and no story's thief makes one.
func (p *process) Sign(message []byte) []byte {
	if p.Kind != member.Regional {
		p.failf("%s signs, and is no regional", p.Name)
	}
	return signatureOf(message)
}

// Verify is part of env.Authority.
func (p *process) Verify(message, signature []byte) bool {
	return bytes.Equal(signature, signatureOf(message))
}

func signatureOf(message []byte) []byte { return new(sha256.Sum256(message))[:] }
