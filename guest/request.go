package guest

import (
	"time"

	"tagalong/guest/internal/abi"
)

// Request is an HTTP request to an endpoint that the cluster's admin has named.
type Request struct {
	Endpoint string
	Method   string // POST, unless given
	// Path follows the endpoint's URL, and may have a query. Escape any user's text in it, as url.PathEscape does.
	Path        string
	ContentType string // application/json, unless given
	Body        []byte
	// OnResponse, unless empty, is a write of this function that no player may call. It gets a typed.Response, exactly once.
	OnResponse string
	// Context is JSON that comes back with the response. The endpoint doesn't see it.
	Context []byte
	// GiveUpAfter, unless zero, ends a request that has no response by then. OnResponse then gets the status 0. It may still have arrived.
	GiveUpAfter time.Duration
	// InOrder has it wait for the group's earlier such requests to the endpoint, and for about 30 s behind one that fails. It can't be given up.
	InOrder bool
}

// Request has a request sent once this call has committed: at least once, under one Idempotency-Key.
// One that fails is kept and tried again, and holds up no other.
func (c *Call) Request(r Request) {
	if r.GiveUpAfter < 0 || r.GiveUpAfter > 0 && r.InOrder {
		panic("guest: a request's GiveUpAfter can't be negative, or go with InOrder")
	}
	c.host.Request(abi.Request(r))
}

// SendOr is Send, but if the receiver has been deleted the message comes back: ifGone then gets a typed.Returned, exactly once.
// It must be a write of this function that no player may call.
func (c *Call) SendOr(function, group, method string, argument []byte, ifGone string) {
	c.host.SendOr(function, group, method, argument, ifGone)
}
