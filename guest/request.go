package guest

import "tagalong/guest/internal/abi"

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
}

// Request has a request sent once this call has committed: at least once, under one Idempotency-Key.
// One that fails is kept and tried again, as a message is.
func (c *Call) Request(r Request) { c.host.Request(abi.Request(r)) }

// SendOr is Send, but if the receiver has been deleted the message comes back: ifGone then gets a typed.Returned, exactly once.
// It must be a write of this function that no player may call.
func (c *Call) SendOr(function, group, method string, argument []byte, ifGone string) {
	c.host.SendOr(function, group, method, argument, ifGone)
}
