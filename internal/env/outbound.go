package env

// Outbound is a regional's way out of the cluster.
type Outbound interface {
	// Send makes one attempt at an encoded outbound.Request. In a later turn, and within outbound.Timeout, done gets an encoded outbound.Response.
	// It gets nil if nothing was sent, since too many are under way.
	Send(sealedEndpoint, request []byte, done func(response []byte))
}
