// Package outbound is what functions, groups and regionals know of HTTP requests to named endpoints. Package endpoint sends them.
package outbound

import (
	"encoding/json"
	"fmt"
	"regexp"
	"time"

	"tagalong/guest/entry/outward"
	"tagalong/internal/wire"
)

// Function stands for one in a request's receiver, whose name is the endpoint's.
const Function = "$http"

// Limits that users can reach. docs/reference/limits.md lists them.
const (
	MaxBodyBytes = outward.MaxBodyBytes
	MaxPathBytes = 8 << 10
	Timeout      = 10 * time.Second
)

// WithinShare reports whether an endpoint that holds own of a budget, of which all endpoints hold all, may take more.
// Its share shrinks as the budget fills, so those that hang always leave some to the others.
func WithinShare(own, all, budget int) bool { return 2*own < budget-all }

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// CheckName refuses one that no endpoint can have.
func CheckName(name string) error {
	if !validName.MatchString(name) {
		return fmt.Errorf(`%.80q can't name an endpoint: use 1 to 64 letters and digits, with ".", "_" or "-" among them`, name)
	}
	return nil
}

// Request is what a function has asked for. It is the argument of a letter.
type Request struct {
	Key                       string // the same in all attempts
	Method, Path, ContentType string
	Body                      []byte
	Context                   []byte // comes back with the response
}

// Check says what is wrong with it.
func (r *Request) Check() error {
	return outward.CheckRequest(r.Method, r.Path, r.ContentType, r.Context)
}

// Bytes encodes it.
func (r *Request) Bytes() []byte { return wire.Encode(r) }

// RequestIn undoes Bytes.
func RequestIn(encoded []byte) *Request {
	r := new(Request)
	wire.MustDecode(encoded, r)
	return r
}

// Code implements wire.Value.
func (r *Request) Code(c *wire.Coder) {
	wire.String(c, &r.Key)
	wire.String(c, &r.Method)
	wire.String(c, &r.Path)
	wire.String(c, &r.ContentType)
	wire.Bytes(c, &r.Body)
	wire.Bytes(c, &r.Context)
	c.Require(func() bool { return r.Check() == nil }) // it may come from an archive, or from a stolen edge
}

// Response is the end of one attempt.
type Response struct {
	Failure    string // why there is no Status. It holds no secret
	Unsent     bool   // the Failure is the cluster's own refusal
	TimedOut   bool
	Status     uint32
	Body       []byte
	Truncated  bool
	RetryAfter time.Duration
}

// Bytes encodes it.
func (r *Response) Bytes() []byte { return wire.Encode(r) }

// Code implements wire.Value.
func (r *Response) Code(c *wire.Coder) {
	wire.String(c, &r.Failure)
	wire.Uint(c, &r.Status)
	wire.Bytes(c, &r.Body)
	wire.Flags(c, &r.Truncated, &r.Unsent, &r.TimedOut)
	wire.Int(c, &r.RetryAfter)
}

// Answered is the failure of an attempt whose status doesn't end its request.
func Answered(status int) string { return fmt.Sprintf("the endpoint answered %d", status) }

// Setting names the one that holds a Table.
const Setting = "endpoints"

// Table is the cluster's endpoints. Every node has a copy.
type Table struct {
	Endpoints map[string]Endpoint `json:"endpoints"`
	// Released is the barrier of the last restore after which the admin has let requests go.
	Released uint64 `json:"released"`
}

// Endpoint has its URL and its secrets in a form that only a regional can open.
type Endpoint struct {
	Origin  string   `json:"origin"`
	Headers []string `json:"headers"` // their names
	Sealed  []byte   `json:"sealed"`
}

// ReadTable takes the setting, which is empty at first.
func ReadTable(stored []byte) Table {
	t := Table{Endpoints: map[string]Endpoint{}}
	_ = json.Unmarshal(stored, &t)
	return t
}

// Held reports whether no request may leave under a barrier.
func (t *Table) Held(barrier uint64) bool { return barrier > t.Released }
