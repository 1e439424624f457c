package sim

import (
	"bytes"
	"crypto/sha256"

	"tagalong/internal/member"
)

// Regional is part of env.Authority.
func (p *Process) Regional(node string) bool {
	m := p.ByName[node]
	return m != nil && m.Kind == member.Regional
}

// Sign is part of env.Authority. A hash is much quicker than a signature, and no story's thief makes one.
func (p *Process) Sign(message []byte) []byte {
	if p.Kind != member.Regional {
		p.Failf("%s signs, and is no regional", p.Name)
	}
	return signatureOf(message)
}

// Verify is part of env.Authority.
func (p *Process) Verify(message, signature []byte) bool {
	return bytes.Equal(signature, signatureOf(message))
}

func signatureOf(message []byte) []byte { return new(sha256.Sum256(message))[:] }
