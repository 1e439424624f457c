package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"
)

// A group is named FUNCTION/NAME.
type group struct{ name, level string }

// A client makes one call at a time, and keeps a session for each group.
type client struct {
	*run
	number   int
	random   *rand.Rand
	entry    string
	sessions map[string]string
	marks    map[string]int // how many it has made in each group
	lastRead *string
	socket   bool // its calls go by WebSocket
}

func (r *run) newClient(entry string) *client {
	number := int(r.clients.Add(1))
	return &client{run: r, number: number, random: r.source(number), entry: entry, sessions: map[string]string{}, marks: map[string]int{}}
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func (c *client) read(g group) call {
	method := map[string]string{"kv": "dump", "inventory": "list", "score": "get", "presence": "nearby"}[functionOf(g.name)]
	if isRegister(g.name) {
		method = "get"
	}
	read := call{Client: c.number, Group: g.name, Level: g.level, Method: method, Argument: argument{Key: "k"}}
	if c.random.IntN(3) == 0 {
		read.ID, read.Fresh = uuid.Must(uuid.NewV7()).String(), c.random.IntN(4) > 0
	}
	return read
}

// write makes up a write whose effect can be told from every other's, where the function allows.
func (c *client) write(g group) call {
	w := c.read(g)
	w.Write, w.ID, w.Fresh = int(c.writes.Add(1)), uuid.Must(uuid.NewV7()).String(), false
	if c.random.IntN(4) == 0 {
		w.ID = fmt.Sprint("order-", w.Write)
	}
	w.Argument.Value = strconv.Itoa(w.Write)
	switch function := functionOf(g.name); {
	case isRegister(g.name):
		w.Method, w.Argument.Old = pick(c.random, []string{"put", "cas", "cas", "delete"}), c.lastRead
	case function == "inventory":
		w.Method, w.Argument.N = pick(c.random, []string{"grant", "spend", "spend"}), 1+c.random.Int64N(9)
	case function == "score":
		w.Method, w.Argument.N = "add", 1
	case function == "presence":
		w.Method, w.Argument.Key = pick(c.random, []string{"update", "update", "update", "leave"}), fmt.Sprint("p", c.random.IntN(4))
	case g.level == "causal" && c.random.IntN(3) == 0:
		w.Method, w.Argument.Key = pick(c.random, []string{"put", "put", "put", "delete"}), pick(c.random, []string{"k0", "local/k1", "local/k2"})
	default:
		n := c.marks[g.name]
		c.marks[g.name]++
		w.Method, w.Argument.Key, w.Argument.N = "add", fmt.Sprint(c.number, ".", n/marksPerKey), 1<<(markBits*(n%marksPerKey))
		c.takeInstead(&w)
	}
	return w
}

// writeOfKind makes up a write that a cut-off site takes, or one that it doesn't.
func (c *client) writeOfKind(g group, portable bool) call {
	for {
		if w := c.write(g); w.portable() == portable {
			return w
		}
	}
}

func (c *client) create(g group) call {
	return call{Client: c.number, Group: g.name, Level: g.level, Method: "create"}
}

// do sends the call once, at the client's entry.
func (c *client) do(request call, timeout time.Duration) *call {
	request.Socket, request.Bulk = c.socket && !request.isAdmin(), !c.socket && c.number%3 == 0
	done, session := c.exchange(request, c.entry, c.sessions[request.Group], timeout)
	if session != "" {
		c.sessions[request.Group] = session
	}
	return done
}

// insist repeats the call at the client's entry until it gets a 200 or the time is up, and returns the last try.
func (c *client) insist(request call, limit time.Duration) (last *call) {
	within(limit, func() bool {
		last = c.do(request, 2*time.Second)
		return last.ok()
	})
	return last
}

// exchange makes the HTTP request, records it, and returns it with the reply's session.
func (r *run) exchange(c call, entry, session string, timeout time.Duration) (*call, string) {
	verb, path, body := c.request()
	c.Entry, c.Timeout, c.Start = entry, timeout, r.now()
	if c.Write != 0 { // most first tries say so, or no write would be told "no"
		_, repeated := r.tried.LoadOrStore(c.ID, true)
		c.Fresh = !repeated && c.Write%4 != 0
	}
	var got reply
	if limit := timeout + 3*time.Second; c.Socket {
		got = r.cluster.sendBySocket(limit, &c, session, body)
	} else {
		got = r.cluster.send(limit, entry, verb, path, body, "Idempotency-Key", c.ID, "Tagalong-Fresh-Key", map[bool]string{true: "1"}[c.Fresh],
			"Tagalong-Bulk", map[bool]string{true: "1"}[c.Bulk], "Tagalong-Session", session, "Tagalong-Timeout-Ms", fmt.Sprint(timeout.Milliseconds()))
	}
	c.End, c.Status, c.Hung = r.now(), got.status, got.hung
	switch {
	case got.status == 0:
	case got.status/100 != 2:
		var p problem
		p, c.Malformed = got.problem()
		c.Code, c.Applied, c.Detail = p.Code, p.Applied, p.Detail
	case c.isAdmin():
		c.Status = 200
	default:
		c.Malformed = c.takeResult(got)
	}
	r.lock.Lock()
	defer r.lock.Unlock()
	r.record.Calls = append(r.record.Calls, &c)
	return &c, got.header.Get("Tagalong-Session")
}

func (c *call) request() (verb, path, body string) {
	type object = map[string]any
	a := c.Argument
	if isLarge(c.Group) && !c.isAdmin() {
		if a.Value = padded(a.Value); a.Old != nil {
			a.Old = new(padded(*a.Old))
		}
	}
	verb, path = "POST", "/v1/call/"+c.Group+"/"+c.Method
	fields := object{}
	switch c.Method {
	case "create":
		verb, path, fields = "PUT", "/v1/groups/"+c.Group, object{"consistency": c.Level}
	case "move":
		path, fields = "/v1/groups/"+c.Group+"/move", object{"to": a.Value}
	case "put":
		fields = object{"key": a.Key, "value": a.Value}
	case "cas":
		fields = object{"key": a.Key, "old": a.Old, "new": a.Value}
	case "get", "delete", "take":
		fields = object{"key": a.Key}
	case "add":
		fields = object{"key": a.Key, "n": a.N}
	case "grant", "spend":
		fields = object{"item": a.Key, "n": a.N}
	case "update": // the write's number, as a latitude
		fields = object{"player": a.Key, "lat": float64(c.Write) / 1e6, "lon": 13.4}
	case "leave":
		fields = object{"player": a.Key}
	case "nearby":
		fields = object{"limit": 100}
	}
	if functionOf(c.Group) == "score" {
		delete(fields, "key")
	}
	text, _ := json.Marshal(fields)
	return verb, path, string(text)
}

// takeResult reads a 200, and says what is wrong with its form.
func (c *call) takeResult(got reply) string {
	var body struct {
		result
		Players []struct {
			Player string
			Lat    float64
		}
	}
	if err := json.Unmarshal([]byte(got.body), &body); err != nil {
		return err.Error()
	}
	if c.Result = body.result; c.Method == "nearby" {
		c.Result.Values = map[string]string{}
		for _, p := range body.Players {
			c.Result.Values[p.Player] = fmt.Sprintf("%.0f", p.Lat*1e6)
		}
	}
	var badEpoch, badVersion error
	c.Node, c.Saved = got.header.Get("Tagalong-Node"), got.header.Get("Tagalong-Saved")
	c.Epoch, badEpoch = strconv.ParseUint(got.header.Get("Tagalong-Epoch"), 10, 64)
	c.Version, badVersion = strconv.ParseUint(got.header.Get("Tagalong-Version"), 10, 64)
	switch {
	case isLarge(c.Group) && c.Result.Value != nil && !unpad(c.Result.Value):
		return "a value that nobody wrote"
	case c.Node == "" || got.header.Get("Tagalong-Session") == "":
		return "no Tagalong-Node or Tagalong-Session"
	case c.Level == "strict" && cmp.Or(badEpoch, badVersion) != nil:
		return "no Tagalong-Epoch or Tagalong-Version"
	case !c.isRead() && c.Saved != "yes" && (c.Saved != "local" || !c.portable()):
		return "Tagalong-Saved is " + strconv.Quote(c.Saved)
	}
	return ""
}

type problem struct{ Code, Detail, Applied string }

var codes = map[int][]string{
	400: {"bad_request"}, 401: {"unauthenticated"}, 403: {"forbidden"}, 404: {"not_found"}, 405: {"bad_request"}, 409: {"conflict", "stale_id"},
	410: {"request_expired", "session_lost"}, 413: {"too_large"}, 422: {"function_error"}, 429: {"overloaded"},
	503: {"no_quorum", "stale", "session_behind"}, 504: {"timeout"},
}

// problem reads an error, and says what is wrong with its form.
func (r reply) problem() (p problem, malformed string) {
	if json.Unmarshal([]byte(r.body), &p) != nil || !strings.HasPrefix(r.header.Get("Content-Type"), "application/problem+json") ||
		!slices.Contains(codes[r.status], p.Code) || p.Detail == "" || p.Applied != "no" && p.Applied != "unknown" {
		return p, fmt.Sprintf("not a proper problem: %.200s", r.body)
	}
	return p, ""
}

func functionOf(group string) string {
	function, _, _ := strings.Cut(group, "/")
	return function
}

func isRegister(group string) bool { return strings.HasPrefix(group, "kv/register") }
