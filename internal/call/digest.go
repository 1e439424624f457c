package call

import "crypto/sha256"

// A Digest stands for a result. The empty one stands for none.
type Digest string

// DigestOf gives a result's.
func DigestOf(result []byte) Digest {
	sum := sha256.Sum256(result)
	return Digest(sum[:])
}
