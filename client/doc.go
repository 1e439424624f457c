// Package client calls Tagalong functions from Go.
//
// A [Client] stands for one player. It keeps a WebSocket to its entry and another to a standby, changes between them when
// one is out, and carries what the platform's promises need: request IDs, the order of writes, and session tokens.
//
//	player, err := client.Dial(ctx, client.Config{TokenSource: logIn}, "https://edge.example")
//	reply, err := player.Call(ctx, client.Request{Function: "inventory", Group: "alice", Method: "list"})
//
// A [Pool] lets many Clients share sockets. [Admin] manages a cluster over plain HTTP.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

// Config says how to reach a cluster.
type Config struct {
	// Token is a bearer token that never changes. TokenSource, if set, is asked instead: at first,
	// before its last token expires, and when one is refused. Its tokens must all name the same player.
	Token       string
	TokenSource func(context.Context) (string, error)
	// HTTP makes each attempt a plain request. Such a client hears no notices, so it learns of an outage only by waiting.
	// A Pool has 128 calls under way at each entry at most, besides watches. Others wait their turn.
	HTTP bool
	TLS  *tls.Config
	// DialContext, if set, opens the TCP connections, as in an http.Transport.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// Entry is a node to attach to. Only its URL is required; its Name lets a standby report on it before it has answered.
type Entry = schema.Entry

// Request is one call.
type Request struct {
	Function, Group, Method string
	Argument                []byte // copied when the call starts
	// ID makes a write apply at most once. Leave it empty, unless this repeats an earlier call.
	// That call may count, so any error of a call with an ID, other than Conflict, is MaybeApplied.
	ID      string
	Timeout time.Duration // for all attempts together; zero means 5 s
	Once    bool          // make a single attempt
	// Unordered lets a write overtake, and be overtaken by, the Client's others to its group. One that is held up then delays no other.
	Unordered bool
	// Bulk is for loading many groups. A birth then takes a third of a second, and costs the regionals far less. Keep many in flight.
	Bulk bool
	// Timed asks for the reply's Timing, which is that of the attempt that was answered.
	Timed bool
}

// Timing says where the time at a call's entry went.
type Timing = call.Timing

func (r *Request) group() call.Group { return call.Group{Function: r.Function, Name: r.Group} }

// Reply is the outcome of a call. With an error, only ID, Entry and Attempts are sure to be set.
type Reply struct {
	call.Reply
	ID       string // the request ID: pass it in a Request to repeat this call safely
	Entry    string // the entry that answered
	Attempts int
	// SessionLost is set on a watch's reply if a write that the Client had seen is gone for good, and the result is without it.
	SessionLost bool
}

// Attempt is one sending of a call to one entry, and what came of it.
type Attempt struct {
	Request        Request
	Session        string // as sent
	Entry          string
	Sent, Received time.Time
	Began          time.Time // the call. A refusal may be that of any attempt since
	Late           bool      // the Client took nothing from this reply, as when the call had ended
	Resend         bool      // of a write that was given up
	Raise          bool      // it asked the owner for a stamp above its keys'
	GiveUps        int       // how often the group's session had been given up by then
	Reply          Reply
	Err            *Error
}

// Error is a refusal or a failure. Its MaybeApplied is false only if no attempt under the call's ID has changed state or ever will.
type Error = call.Error

// Code is the kind of an Error.
type Code = call.Code

// The codes of the HTTP API, and Unavailable, which means that no answer came from the entry.
const (
	BadRequest           = call.BadRequest
	Unauthenticated      = call.Unauthenticated
	Forbidden            = call.Forbidden
	NotFound             = call.NotFound
	Conflict             = call.Conflict
	StaleID              = call.StaleID
	OutOfTurn            = call.OutOfTurn
	RequestExpired       = call.RequestExpired
	SessionLost          = call.SessionLost
	FeedGap              = call.FeedGap
	TooLarge             = call.TooLarge
	FunctionError        = call.FunctionError
	Overloaded           = call.Overloaded
	NoQuorum             = call.NoQuorum
	Stale                = call.Stale
	SessionBehind        = call.SessionBehind
	Timeout              = call.Timeout
	Unavailable     Code = "unavailable"
)

// CodeOf gives the code of the Error in err, or "" if there is none.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}

// Level is a group's consistency.
type Level = call.Level

// The levels.
const (
	Strict  = call.Strict
	Bounded = call.Bounded
	Causal  = call.Causal
)

// How far a write has spread. One that is SavedLocal shows at a cut-off site, and is saved when the cut heals: see [Client.Flush].
const (
	SavedYes   = call.SavedYes
	SavedLocal = call.SavedLocal
)
