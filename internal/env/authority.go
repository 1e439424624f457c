package env

// Authority tells the cluster's regionals, which are trusted, from its edges, which may have been stolen.
type Authority interface {
	// Regional reports whether this node, or a peer that has sent it a frame, has a regional's certificate.
	Regional(node string) bool
	// Sign is for regionals only.
	Sign(message []byte) (signature []byte)
	// Verify reports whether a regional of this cluster made the signature.
	Verify(message, signature []byte) bool
}
