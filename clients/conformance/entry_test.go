package conformance

import (
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"tagalong/internal/api/record"
	"tagalong/internal/call"
)

// A stage has entries a, b and c, whose answers a story scripts. It brings about what real nodes do only by chance.
// A client may repeat any attempt on a busy machine, so a script answers by what it is asked, not by how often.
type stage struct {
	*testing.T
	adapter adapter
	a, b, c *entry
	expired atomic.Bool // a client's first token has, for requests over HTTP

	mu sync.Mutex // held while a script runs
}

type entry struct {
	stage     *stage
	name, url string
	server    *httptest.Server

	// These are under the stage's lock.
	script     func(*attempt)
	attempts   []*attempt
	pings      int
	takesPong  func(*websocket.Conn, record.Record) // in place of its being sent
	accepted   int                                  // connections
	paused     chan struct{}
	skew       time.Duration // of its time
	approaches []record.Record
	observed   []string
	cancels    map[uint64]int // the count of attempts when each tag was cancelled
	lookout    bool           // as the last socket has said
	sockets    []*websocket.Conn
	notices    []record.Record // for each new socket
}

// An attempt is a call or a watch that has reached an entry.
type attempt struct {
	call.Request
	entry  *entry
	socket *websocket.Conn
	tag    uint64
}

func newStage(t *testing.T, a adapter) *stage {
	s := &stage{T: t, adapter: a}
	s.a, s.b, s.c = s.newEntry("a"), s.newEntry("b"), s.newEntry("c")
	return s
}

func (s *stage) newEntry(name string) *entry {
	e := &entry{stage: s, name: name, script: ignore, cancels: map[uint64]int{}}
	e.server = httptest.NewUnstartedServer(e)
	e.server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			s.locked(func() { e.accepted++ })
		}
	}
	e.server.Start()
	e.url = e.server.URL
	s.Cleanup(e.stop)
	return e
}

// attach gives a client whose entries are these, best first.
func (s *stage) attach(entries ...*entry) *phone {
	s.Helper()
	p := s.adapter.start(s, "token")
	p.connect(entries[0].url).must()
	s.moveTo(p, entries...)
	return p
}

func (s *stage) moveTo(p *phone, entries ...*entry) {
	s.Helper()
	s.setEntries(p, entries...)
	p.awaitEntry(entries[0].name)
}

func (s *stage) setEntries(p *phone, entries ...*entry) {
	s.Helper()
	fields := []string{"entries"}
	for _, e := range entries {
		fields = append(fields, e.name+"="+e.url)
	}
	p.do(fields...)
}

func (s *stage) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (e *entry) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	e.awaitResumption()
	if r.URL.Path != record.Path && e.stage.expired.Load() && r.Header.Get("Authorization") == "Bearer token" {
		applied := "no"
		if r.Method == http.MethodPost { // as if the token had ended while it ran
			applied = "unknown"
		}
		http.Error(w, `{"code":"unauthenticated","detail":"token is expired","applied":"`+applied+`"}`, http.StatusUnauthorized)
		return
	}
	if r.URL.Path != record.Path {
		var now int64
		e.stage.locked(func() { now = e.now() })
		_ = json.NewEncoder(w).Encode(map[string]any{"time": now, "entries": []any{map[string]string{"name": e.name, "url": e.url}}, "names": []string{"minted"}})
		return
	}
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{record.Subprotocol}})
	if err != nil {
		return
	}
	defer func() { _ = socket.CloseNow() }()
	socket.SetReadLimit(record.MaxMessageBytes)
	for {
		_, message, err := socket.Read(e.stage.Context())
		if e.awaitResumption(); err != nil {
			return
		}
		for len(message) > 0 {
			var r record.Record
			if message, err = r.Parse(message); err != nil {
				e.stage.Errorf("the client has sent a %v", err)
				return
			}
			e.stage.locked(func() { e.hear(socket, r) })
		}
	}
}

func (e *entry) now() int64 { return time.Now().Add(e.skew).UnixMilli() }

func (e *entry) hear(socket *websocket.Conn, r record.Record) {
	now := e.now()
	switch r.Type {
	case record.Auth:
		e.sockets, e.lookout = append(e.sockets, socket), false
		e.send(socket, append([]record.Record{{Type: record.Welcome, Node: e.name, Time: now}}, e.notices...)...)
	case record.Ping:
		e.pings++
		if pong := (record.Record{Type: record.Pong, Tag: r.Tag, Time: now}); e.takesPong != nil {
			e.takesPong(socket, pong)
		} else {
			e.send(socket, pong)
		}
	case record.Cancel:
		e.cancels[r.Tag] = len(e.attempts)
	case record.Observe:
		e.observed = append(e.observed, r.Node)
	case record.Lookout:
		e.lookout = r.IsLookout
	case record.Approach:
		e.approaches = append(e.approaches, r)
	case record.Call, record.Watch:
		r.Request.Watch = r.Type == record.Watch
		a := &attempt{r.Request, e, socket, r.Tag}
		e.attempts = append(e.attempts, a)
		e.script(a)
	}
}

func (e *entry) send(socket *websocket.Conn, records ...record.Record) {
	var message []byte
	for _, r := range records {
		message = r.Append(message)
	}
	_ = socket.Write(e.stage.Context(), websocket.MessageBinary, message) // the client may have hung up
}

// plays sets the entry's script, and puts to it the attempts that it has left unanswered.
func (e *entry) plays(script func(*attempt)) {
	e.stage.locked(func() {
		e.script = script
		for _, a := range e.attempts {
			if a.tag != 0 {
				script(a)
			}
		}
	})
}

func (e *entry) tell(notice record.Record) {
	e.stage.locked(func() {
		e.notices = append(e.notices, notice)
		for _, socket := range e.sockets {
			e.send(socket, notice)
		}
	})
}

func (e *entry) report(node *entry, up bool) {
	e.tell(record.Record{Type: record.Health, Node: node.name, Up: up})
}

// got gives the attempts so far that match.
func (e *entry) got(matches func(*attempt) bool) (found []*attempt) {
	e.stage.locked(func() {
		found = slices.DeleteFunc(slices.Clone(e.attempts), func(a *attempt) bool { return !matches(a) })
	})
	return found
}

// gets waits for the first attempt that matches.
func (e *entry) gets(what string, matches func(*attempt) bool) *attempt {
	e.stage.Helper()
	await(e.stage, e.name+" gets "+what, func() bool { return len(e.got(matches)) > 0 })
	return e.got(matches)[0]
}

func (e *entry) hangUp() {
	var sockets []*websocket.Conn
	e.stage.locked(func() { sockets, e.sockets = e.sockets, nil })
	for _, socket := range sockets {
		_ = socket.CloseNow()
	}
}

func (e *entry) stop() {
	e.server.Close()
	e.hangUp()
}

func (a *attempt) is(argument string) bool { return string(a.Argument) == argument }

func with(argument string) func(*attempt) bool {
	return func(a *attempt) bool { return a.is(argument) }
}

func (a *attempt) reply(reply call.Reply) {
	reply.Node = a.entry.name
	a.entry.send(a.socket, record.Answer(a.tag, reply))
	a.tag = 0
}

// sheet ends the tokens of a cut-off site.
const sheet = ".sheet"

// answer gives the entry's name as the result, and that with the argument as the session token. Only "get" and "look" are reads.
func (a *attempt) answer(level call.Level, saved call.Saved) {
	reply := call.Reply{Level: level, Result: []byte(a.entry.name), Session: a.entry.name + string(a.Argument)}
	if saved == call.SavedLocal {
		reply.Session += sheet
	}
	switch {
	case flushes(a) && saved == call.SavedLocal:
		a.refuse(call.NoQuorum)
	case a.Method == "get" || a.Method == "look" || flushes(a) || a.Order.CallOff:
		a.reply(reply)
	case a.Order.Read:
		a.refuse(call.OutOfTurn)
	default:
		reply.Saved = saved
		a.reply(reply)
	}
}

func (a *attempt) refuse(code call.Code) { a.reply(call.Reply{Err: call.Errorf(code, "scripted")}) }

// Scripts.

func ignore(*attempt) {}

func serve(a *attempt) { a.answer(call.Strict, call.SavedYes) }

func save(a *attempt) { a.answer(call.Causal, call.SavedYes) }

func keep(a *attempt) { a.answer(call.Causal, call.SavedLocal) }

func refuse(code call.Code) func(*attempt) { return func(a *attempt) { a.refuse(code) } }
