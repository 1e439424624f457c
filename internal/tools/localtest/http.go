package localtest

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/google/uuid"
)

var httpClient = &http.Client{Timeout: Timeout, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// Response is an HTTP reply. If none came, Status is zero and Body says why.
type Response struct {
	Status int
	Header http.Header
	Body   string
	// The fields of a problem.
	Code    string `json:"code"`
	Detail  string `json:"detail"`
	Applied string `json:"applied"`
}

func (r Response) String() string { return fmt.Sprintf("%d %.300s", r.Status, r.Body) }

// Failure is nil for a 2xx.
func (r Response) Failure() error {
	if r.Status/100 == 2 {
		return nil
	}
	return fmt.Errorf("got %v", r)
}

// Transient reports whether the request is worth repeating.
func (r Response) Transient() bool {
	return r.Status == 0 || r.Status == http.StatusTooManyRequests || r.Status == http.StatusServiceUnavailable || r.Status == http.StatusGatewayTimeout
}

// Int reads a number from the body, or gives -1.
func (r Response) Int(field string) int64 {
	var fields map[string]json.RawMessage
	_ = json.Unmarshal([]byte(r.Body), &fields)
	n, err := strconv.ParseInt(string(fields[field]), 10, 64)
	if err != nil {
		return -1
	}
	return n
}

// Number reads a header such as Tagalong-Epoch, or gives 0.
func (r Response) Number(header string) uint64 {
	n, _ := strconv.ParseUint(r.Header.Get(header), 10, 64)
	return n
}

// Session gives the headers that carry this reply's session on.
func (r Response) Session() []string {
	return []string{"Tagalong-Session", r.Header.Get("Tagalong-Session")}
}

// NewID gives the header of a fresh request ID.
func NewID() []string { return []string{"Idempotency-Key", uuid.Must(uuid.NewV7()).String()} }

// Fresh adds the header which says that no earlier attempt has written under the request ID.
func Fresh(id []string) []string { return slices.Concat(id, []string{"Tagalong-Fresh-Key", "1"}) }

// Do makes one request of a node, as the admin unless headers, which are names and values in turn, say otherwise.
// It is safe on any goroutine.
func (c *Cluster) Do(node, method, path, body string, headers ...string) Response {
	return Do(method, c.row(node).URL+path, body, append([]string{"Authorization", "Bearer " + c.Token}, headers...)...)
}

// Do makes one request. A header with an empty value is left out.
func Do(method, url, body string, headers ...string) Response {
	req, err := http.NewRequest(method, url, strings.NewReader(body))
	if err != nil {
		panic(err)
	}
	req.GetBody = nil // or net/http would repeat a request with an Idempotency-Key behind the test's back
	for i := 0; i < len(headers); i += 2 {
		if req.Header.Set(headers[i], headers[i+1]); headers[i+1] == "" {
			req.Header.Del(headers[i])
		}
	}
	resp, err := httpClient.Do(req)
	if err != nil {
		return Response{Body: err.Error()}
	}
	defer func() { _ = resp.Body.Close() }()
	text, err := io.ReadAll(resp.Body)
	if err != nil {
		return Response{Body: err.Error()}
	}
	var r Response
	if resp.StatusCode >= 400 {
		_ = json.Unmarshal(text, &r) // a test of the fields will find them empty
	}
	r.Status, r.Header, r.Body = resp.StatusCode, resp.Header, string(text)
	return r
}

// Escape turns FUNCTION/GROUP into two segments of a path.
func Escape(group string) string {
	function, name, _ := strings.Cut(group, "/")
	return url.PathEscape(function) + "/" + url.PathEscape(name)
}

// Call calls a method of FUNCTION/GROUP once. It is safe on any goroutine.
func (c *Cluster) Call(node, group, method, argument string, headers ...string) Response {
	return c.Do(node, http.MethodPost, "/v1/call/"+Escape(group)+"/"+method, argument, headers...)
}

// Settle repeats a request until its answer is final, or Timeout runs out.
func Settle(request func() Response) (r Response) {
	_ = persist(func() error {
		if r = request(); r.Transient() {
			return r.Failure()
		}
		return nil
	})
	return r
}

// Insist repeats a call under one request ID until its answer is final. It is safe on any goroutine.
func (c *Cluster) Insist(node, group, method, argument string, headers ...string) Response {
	if !slices.Contains(headers, "Idempotency-Key") {
		headers = slices.Concat(Fresh(NewID()), headers)
	}
	return Settle(func() Response { return c.Call(node, group, method, argument, headers...) })
}

// MustCall is Insist for a call that must succeed.
func (c *Cluster) MustCall(node, group, method, argument string, headers ...string) Response {
	c.t.Helper()
	r := c.Insist(node, group, method, argument, headers...)
	if r.Status != http.StatusOK {
		c.t.Fatalf("%s %s %.100s at %s: %v", group, method, argument, node, r)
	}
	return r
}

func (c *Cluster) mustDo(node, method, path, body string) Response {
	c.t.Helper()
	r := Settle(func() Response { return c.Do(node, method, path, body) })
	if err := r.Failure(); err != nil {
		c.t.Fatalf("%s %s %s at %s: %v", method, path, body, node, err)
	}
	return r
}

// Create makes a group at a level.
func (c *Cluster) Create(node, group, level string) {
	c.t.Helper()
	c.mustDo(node, http.MethodPut, "/v1/groups/"+Escape(group), `{"consistency":"`+level+`"}`)
}

// Move makes a node a group's owner, asking that node.
func (c *Cluster) Move(group, to string) {
	c.t.Helper()
	c.mustDo(to, http.MethodPost, "/v1/groups/"+Escape(group)+"/move", `{"to":"`+to+`"}`)
}

// GroupInfo says where a group is.
type GroupInfo struct {
	Consistency string   `json:"consistency"`
	Owner       string   `json:"owner"`
	Replicas    []string `json:"replicas"`
	Copies      []string `json:"copies"`
	Moves       int      `json:"moves"`
	Bytes       int      `json:"bytes"`
}

// Inspect asks a node where a group is.
func (c *Cluster) Inspect(node, group string) (info GroupInfo) {
	c.t.Helper()
	if err := json.Unmarshal([]byte(c.mustDo(node, http.MethodGet, "/v1/groups/"+Escape(group), "").Body), &info); err != nil {
		c.t.Fatal(err)
	}
	return info
}
