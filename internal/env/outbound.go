package env

import "time"

// Outbound is a regional's way out of the cluster.
type Outbound interface {
	// Send makes one attempt at an encoded outbound.Request. In a later turn, and within outbound.Timeout, done gets an encoded outbound.Response.
	// It gets nil if nothing was sent, since too many are under way. The date is for the request's signature and tokens.
	Send(sealedEndpoint, request []byte, date time.Time, done func(response []byte))
}
