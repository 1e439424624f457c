// Package api serves a node to clients and operators, over HTTP and a multiplexed WebSocket.
//
// Both adapters decode a call, pass it through admit, and hand it to the node within a turn.
// The node's callbacks run within turns too, so they only ever queue an answer.
package api

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tagalong/internal/api/calllog"
	"tagalong/internal/api/players"
	"tagalong/internal/api/traces"
	"tagalong/internal/call"
	"tagalong/internal/crew"
	"tagalong/internal/eager"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/outbound/endpoint"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

// Host is the process around the node.
type Host interface {
	// Do runs f within a turn and while no lane runs, on this goroutine or later on another. It must not be called within one.
	Do(f func(service.Node))
	// Bind gives a function that has f run within a later turn, and never blocks. Unless the loop calls that, Flush must follow.
	Bind(f func(service.Node)) (queue func())
	// Flush starts a turn for what is queued, as Do would.
	Flush()
	// Wake is Flush, except that the turn never runs on this goroutine.
	Wake()
	// WatchClients has the loop call ready between turns while a descriptor is readable, if it can.
	WatchClients(fd int, ready func()) error
	// Backlog is how long the oldest event has waited for its turn.
	Backlog() time.Duration
	// Accepts reports whether a token is the current one of a credential. It never blocks.
	Accepts(credential, token string) bool
	// KnowsTokens reports whether Accepts goes by news of the last few minutes. It never blocks.
	KnowsTokens() bool
	// Credentials gives, for each that has a token, when that was made, in Unix microseconds; zero for the first. It never blocks.
	Credentials() map[string]int64
	// Revoked reports whether a node's name is banned. It never blocks.
	Revoked(node string) bool
	// IsRegional reports whether a peer's certificate is a regional's. It is called within a turn.
	IsRegional(node string) bool
	// Spared lists the nodes whose certificates have outlasted a rotation. It never blocks.
	Spared() []string
	// CatchUp learns every change of credentials and settings that was made before now.
	CatchUp(ctx context.Context) error
	// Upload checks a module and stores it, and completes the Code and the Manifest of some functions, or of all its own if none is named.
	Upload(ctx context.Context, module []byte, functions []function.Deployment) ([]function.Deployment, *call.Error)
	Module(ctx context.Context, hash string) ([]byte, *call.Error)
	// Equipment says how the node's certificate and disk are. It never blocks.
	Equipment() service.Equipment
	// Outdated names the connected peers whose release lacks a version. It is called within a turn.
	Outdated(version.Cluster) []string
	// Traffic counts the bytes exchanged with each peer. It is called within a turn.
	Traffic() (sent, received map[string]uint64)
	// Add gives a credential its first token.
	Add(ctx context.Context, credential, adminToken string) (string, *call.Error)
	// Rotate gives a credential a new token, in place of the one that it has.
	Rotate(ctx context.Context, what, adminToken string) (string, *call.Error)
	// Withdraw leaves a credential with no token.
	Withdraw(ctx context.Context, credential, adminToken string) *call.Error
	// Enrol gives an edge's name a join token that is good once.
	Enrol(ctx context.Context, node, adminToken string) (string, *call.Error)
	// Revoke bans a node's name for good, and removes the node.
	Revoke(ctx context.Context, node, adminToken string) *call.Error
}

// Config is what a Server needs.
type Config struct {
	Self      member.Profile
	Host      Host
	Crew      *crew.Crew
	Log       *slog.Logger
	Version   string
	SpoolDir  string                // where large imports wait; empty means the system's temporary folder
	Console   http.Handler          // if not nil, served to anyone under /console/
	Metrics   prometheus.Collector  // the host's own, if not nil
	Usage     func() function.Usage // if not nil; it is called within a turn
	Traces    *traces.Exporter      // if not nil
	Vault     *endpoint.Vault       // nil at an edge
	LoginKeys players.File          // if not nil, keeps the last that were fetched
	// TimeByUptime, if not nil, is the cluster's time as counted on from an earlier run, or zero. It is called within a turn.
	TimeByUptime func() time.Time
	// DialRegional, at an edge, opens a connection on which a regional serves requests. Until the context ends, it is closed if that falls silent.
	DialRegional func(context.Context) (net.Conn, error)
}

// Server is an http.Handler for one life of one node.
type Server struct {
	cfg     Config
	routes  []route
	started time.Time
	alive   context.Context
	stop    context.CancelFunc

	known   atomic.Pointer[catalog]
	knownAt atomic.Int64 // when known was last found current, as time since started
	clock
	requests budget  // for calls in flight
	watching budget  // for watches and held reads, which last
	incoming budget  // for messages that have come in part
	answers  budget  // for those not yet written
	bases    counter // the bytes that watches keep for their deltas
	idle     counter // for open sockets

	playerRules atomic.Pointer[playerRules]
	lockouts    atomic.Pointer[players.Lockouts]
	rulesDate   atomic.Pointer[rulesDate]
	generation  atomic.Uint64 // rises after anything but time may have ended a token
	catchUp     players.Refresher

	poller     *eager.Poller // nil where each connection takes a goroutine
	inbox      inbox
	sockets    socketSet
	watches    restingWatches
	watchCount atomic.Int64
	rolls      rolls
	outbox     outbox
	silent     sync.Map             // the *outage of each node that is held to be down, by name
	activity   map[string]*activity // by node; turns own it
	diverted   atomic.Pointer[call.Diversion]
	approaches recentGroups
	arrivals   arrivals
	meter      *meter
	logs       logBook
	calls      calllog.Log
	overview   overview
}

// catchUpSpacing bounds the load that tokens which nobody issued can put on the root.
const catchUpSpacing = 200 * time.Millisecond

// New makes a Server. It starts no goroutine, and takes no turn.
func New(cfg Config) *Server {
	s := &Server{cfg: cfg, started: time.Now(), activity: map[string]*activity{}}
	s.alive, s.stop = context.WithCancel(context.Background())
	memory := int64(cfg.Self.MemoryMiB) << 20
	s.requests.what, s.requests.limit = "requests in flight", max(cfg.Self.SpareBytes()/8, 16<<20)
	s.watching.what, s.watching.lasts, s.watching.limit = "watches", true, s.requests.limit
	s.incoming.what, s.incoming.limit = "unfinished messages", max(cfg.Self.SpareBytes()/16, 8<<20)
	s.bases.limit = cfg.Self.SpareBytes() / 64
	s.answers.what, s.answers.limit = "unread answers", max(cfg.Self.SpareBytes()/16, 16<<20)
	s.idle.limit = max(memory/4, 16<<20)
	s.playerRules.Store(s.newPlayerRules(&playerRules{}, nil, nil))
	s.rulesDate.Store(new(rulesDate))
	s.catchUp.Update, s.catchUp.Spacing = func() error { return cfg.Host.CatchUp(s.alive) }, catchUpSpacing
	s.meter = newMeter()
	s.routes = s.endpoints()
	s.watchClients()
	return s
}

// Close fails the requests in flight and drops every socket.
func (s *Server) Close() {
	s.stop()
	for _, k := range s.sockets.list() {
		k.close()
	}
	if s.poller != nil {
		s.poller.Close()
	}
}

// requestBudgets are the memory that requests hold, from their first byte to the last of their answers.
func (s *Server) requestBudgets() map[string]*budget {
	return map[string]*budget{"incoming": &s.incoming, "calls": &s.requests, "watches": &s.watching, "answers": &s.answers}
}

// inTurn runs f within a turn, and keeps the Server's copy of the catalog and clock fresh on the way.
func (s *Server) inTurn(f func(service.Node)) {
	s.cfg.Host.Do(func(n service.Node) {
		s.learn(n)
		f(n)
	})
}

func errStopping() *call.Error {
	return &call.Error{Code: call.Timeout, Detail: "the node is stopping", MaybeApplied: true}
}

// Ask starts an operation within a turn, and waits for its outcome. It must not be called within one.
func Ask[T any](ctx context.Context, s *Server, start func(n service.Node, done func(T, *call.Error))) (value T, _ *call.Error) {
	type outcome struct {
		value T
		err   *call.Error
	}
	finished := make(chan outcome, 1)
	s.inTurn(func(n service.Node) {
		start(n, func(value T, err *call.Error) { finished <- outcome{value, err} })
	})
	select {
	case o := <-finished:
		return o.value, o.err
	case <-ctx.Done():
		return value, &call.Error{Code: call.Timeout, Detail: "the node did not finish in time", MaybeApplied: true}
	case <-s.alive.Done():
		return value, errStopping()
	}
}

// Order is Ask for an operation that gives nothing back.
func (s *Server) Order(ctx context.Context, start func(n service.Node, done func(*call.Error))) *call.Error {
	_, err := Ask(ctx, s, func(n service.Node, done func(struct{}, *call.Error)) {
		start(n, func(err *call.Error) { done(struct{}{}, err) })
	})
	return err
}

// Look is Ask for what the node knows at once.
func Look[T any](ctx context.Context, s *Server, read func(service.Node) T) (T, *call.Error) {
	return Ask(ctx, s, func(n service.Node, done func(T, *call.Error)) { done(read(n), nil) })
}
