// Package apitest runs the real API on loopback in front of a node whose answers a test scripts.
package apitest

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/internal/api"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/crew"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/outbound/endpoint"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

// The cluster's first tokens.
const (
	AdminToken  = "admin-token"
	ServerToken = "server_token"
)

// A Cluster is a few scripted nodes. One lock serves as the turns of all.
type Cluster struct {
	Nodes       []*Node
	Skew        time.Duration // of the cluster's clock; change it within a Turn
	Guessing    bool          // the nodes have yet to learn the time; likewise
	Unsure      bool          // they have asked for it in vain, and go by Skew; likewise
	ByUptime    time.Time     // what an earlier run says of the time; likewise
	NoClocks    bool          // nor have they heard most regionals' clocks; likewise
	Lags        time.Duration // see service.Times; likewise
	ClocksAhead time.Duration // of the cluster's time, at most regionals; likewise
	StandsAt    time.Time     // the cluster's time, unless this is zero; likewise

	turn      sync.Mutex
	tokens    sync.Map // of token, by credential
	told      uint64   // the version that the nodes last heard of
	version   uint64
	members   []member.Member
	functions []function.Deployment
	settings  map[string][]byte
	groups    map[call.Group]call.Level
}

type token struct {
	text string
	made int64
}

// A Node is an api.Host and a service.Node.
type Node struct {
	*Cluster
	Name, URL string
	API       *api.Server
	HTTP      *httptest.Server
	Behind    atomic.Int64 // the backlog, in nanoseconds
	Crew      crew.Crew

	intake intake

	// Use the rest within a Turn.
	OnCall     func(call.Request, func(call.Reply)) // by default, echoes the argument
	Stalls     time.Duration                        // once, just after it has read the time
	Mute       bool                                 // answers no Query
	Calls      []call.Request
	Approaches []call.Request
	Attended   []call.Request // each player of each roll

	Queries, LargestAnswer int // that it has been asked, and in bytes

	OnContinueExport func(done func([]byte, *call.Error)) // by default, an archive has one part
	Exported         []byte                               // if set, every group's archive
	OnCatchUp        func() error                         // runs outside turns; by default, there is no news
}

// Start runs nodes with the given names, in a row from south to north, each in its own domain.
// Function "f" is deployed, with the methods "get" (a read), "put" and "mine" (for a group's own player).
func Start(t testing.TB, names ...string) *Cluster {
	c := &Cluster{settings: map[string][]byte{}, groups: map[call.Group]call.Level{}}
	c.tokens.Store(schema.AdminCredential, token{text: AdminToken})
	c.tokens.Store(schema.ServerCredential, token{text: ServerToken})
	c.functions = []function.Deployment{{Name: "f", Version: 1, Manifest: function.Manifest{Level: call.Strict, Methods: map[string]function.Method{
		"get": {}, "put": {Write: true}, "mine": {Write: true, Access: function.OwnPlayer},
	}}}}
	for i, name := range names {
		n := &Node{Cluster: c, Name: name, HTTP: httptest.NewUnstartedServer(nil)}
		n.URL = "http://" + n.HTTP.Listener.Addr().String()
		self := member.Profile{Name: name, Kind: member.Edge, Domain: "hub-" + name, Lat: float64(i), MemoryMiB: 128, URL: n.URL}
		n.API = api.New(api.Config{Usage: usage,
			Self: self, Host: n, Crew: &n.Crew, Log: slog.New(slog.DiscardHandler), Version: "test", Vault: endpoint.NewVault(nil),
			TimeByUptime: func() time.Time { return c.ByUptime },
		})
		n.HTTP.Config.Handler, n.HTTP.Listener = n.API, api.Listener(n.HTTP.Listener, self, nil)
		api.Guard(n.HTTP.Config)
		n.API.Greet(n.HTTP.Listener)
		c.Nodes, c.members = append(c.Nodes, n), append(c.members, member.Member{Profile: self, Standing: member.Active})
	}
	for _, n := range c.Nodes {
		n.HTTP.Start()
		t.Cleanup(n.Stop)
	}
	return c
}

// Turn runs f as a node would.
func (c *Cluster) Turn(f func()) {
	c.turn.Lock()
	defer c.turn.Unlock()
	f()
	for _, n := range c.Nodes {
		if c.told != c.version {
			n.API.CredentialsChanged(inner{n})
		}
		n.API.EndTurn()
	}
	c.told = c.version
}

// Await takes turns until the condition holds.
func (c *Cluster) Await(t testing.TB, what string, holds func() bool) {
	t.Helper()
	Await(t, what, func() (ok bool) {
		c.Turn(func() { ok = holds() })
		return ok
	})
}

// Await polls until the condition holds.
func Await(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// Stop closes the node's port and connections.
func (n *Node) Stop() {
	n.intake.stopped.Store(true)
	n.API.Close()
	n.HTTP.CloseClientConnections()
	n.HTTP.Close()
}

// ServeTLS serves the node on a second port, and gives its URL and a client that trusts it.
func (n *Node) ServeTLS(t testing.TB) (url string, _ *http.Client) {
	certified := httptest.NewTLSServer(nil)
	t.Cleanup(certified.Close)
	secure := httptest.NewUnstartedServer(n.API)
	secure.Listener = api.Listener(secure.Listener, member.Profile{MemoryMiB: 128}, certified.TLS)
	api.Guard(secure.Config)
	secure.Start()
	t.Cleanup(secure.Close)
	return "https://" + secure.Listener.Addr().String(), certified.Client()
}

// Script sets how the node answers calls.
func (n *Node) Script(onCall func(call.Request, func(call.Reply))) {
	n.Turn(func() { n.OnCall = onCall })
}

// Received gives the calls that have reached the node.
func (n *Node) Received() (calls []call.Request) {
	n.Turn(func() { calls = slices.Clone(n.Calls) })
	return calls
}

// The methods of api.Host.

func (n *Node) Do(f func(service.Node)) { n.Turn(func() { f(inner{n}) }) }
func (n *Node) Backlog() time.Duration  { return time.Duration(n.Behind.Load()) }
func (n *Node) Equipment() service.Equipment {
	return service.Equipment{CertificateExpires: time.Now().AddDate(1, 0, 0), DiskBytes: 1 << 40, DiskFreeBytes: 1 << 39}
}

func (n *Node) CatchUp(context.Context) error {
	var catchUp func() error
	if n.Turn(func() { catchUp = n.OnCatchUp }); catchUp == nil {
		return nil
	}
	return catchUp()
}

func (n *Node) Accepts(credential, text string) bool {
	held, ok := n.tokens.Load(credential)
	return ok && held.(token).text == text
}

func (n *Node) Credentials() map[string]int64 {
	all := map[string]int64{}
	for name, held := range n.tokens.Range {
		all[name.(string)] = held.(token).made
	}
	return all
}

func (n *Node) Upload(_ context.Context, module []byte, functions []function.Deployment) ([]function.Deployment, *call.Error) {
	n.Turn(func() {
		for i := range functions {
			functions[i].Code.Module, functions[i].Manifest = fmt.Sprintf("%x", module), n.functions[0].Manifest
		}
	})
	return functions, nil
}

func (n *Node) Module(_ context.Context, hash string) ([]byte, *call.Error) { return []byte(hash), nil }

func (n *Node) Traffic() (sent, received map[string]uint64) {
	return map[string]uint64{"peer": 1}, map[string]uint64{"peer": 2}
}

func (n *Node) Rotate(_ context.Context, credential, _ string) (string, *call.Error) {
	text := credential + "_" + rand.Text()
	n.Turn(func() { n.tokens.Store(credential, token{text, time.Now().UnixMicro()}); n.version++ })
	return text, nil
}

func (n *Node) Add(ctx context.Context, credential, adminToken string) (string, *call.Error) {
	return n.Rotate(ctx, credential, adminToken)
}

func (n *Node) IsRegional(string) bool { return true }
func (n *Node) KnowsTokens() bool      { return true }
func (n *Node) Revoked(string) bool    { return false }
func (n *Node) Spared() []string       { return nil }

func (n *Node) Enrol(context.Context, string, string) (string, *call.Error) {
	return "edge-join_" + rand.Text(), nil
}

func (n *Node) Withdraw(_ context.Context, credential, _ string) *call.Error {
	n.Turn(func() { n.tokens.Delete(credential); n.version++ })
	return nil
}

func (n *Node) Revoke(_ context.Context, name, _ string) (err *call.Error) {
	n.Do(func(node service.Node) { node.SetStanding(name, member.Removed, func(e *call.Error) { err = e }) })
	return err
}

// inner is the service.Node.
type inner struct{ *Node }

func (n inner) Call(req call.Request, done func(call.Reply)) {
	if (req.Watch || req.ReadOnly) && n.functions[0].Manifest.Methods[req.Method].Write {
		done(call.Reply{Err: call.Errorf(call.BadRequest, "only a read can be watched")})
		return
	}
	if n.Calls = append(n.Calls, req); n.OnCall != nil {
		n.OnCall(req, done)
	} else {
		done(call.Reply{Result: req.Argument, Node: n.Name, Level: call.Strict, Epoch: 1, Version: 1, Session: "s"})
	}
}

func (n inner) Approach(group call.Group, session string, caller call.Caller) {
	n.Approaches = append(n.Approaches, call.Request{Group: group, Session: session, Caller: caller})
}

func (n inner) Attend(group call.Group, players []string) {
	for _, player := range players {
		n.Attended = append(n.Attended, call.Request{Group: group, Caller: call.Caller{Kind: call.Player, ID: player}})
	}
}

func (n inner) Create(group call.Group, level call.Level, done func(*call.Error)) {
	if has, ok := n.groups[group]; ok && has != level {
		done(call.Errorf(call.Conflict, "it is %v", has))
		return
	}
	n.groups[group] = level
	done(nil)
}

func (n inner) find(group call.Group) *call.Error {
	if _, ok := n.groups[group]; !ok {
		return call.Errorf(call.NotFound, "no such group")
	}
	return nil
}

func (n inner) Inspect(group call.Group, done func(service.GroupInfo, *call.Error)) {
	done(service.GroupInfo{Consistency: n.groups[group], Owner: n.Name}, n.find(group))
}

func (n inner) Move(group call.Group, _ string, done func(*call.Error)) { done(n.find(group)) }

func (n inner) Delete(group call.Group, done func(*call.Error)) {
	done(n.find(group))
	delete(n.groups, group)
}

func (n inner) Remains(group call.Group, done func([]byte, *call.Error)) { n.Export(group, done) }

func (n inner) List(_, _ string, _ service.Listing, done func([]string, string, *call.Error)) {
	var names []string
	for group := range n.groups {
		names = append(names, group.Name)
	}
	done(names, "", nil)
}

func (n inner) Export(group call.Group, done func([]byte, *call.Error)) {
	archive := n.Exported
	if archive == nil {
		archive = []byte{byte(n.groups[group])}
	}
	done(archive, n.find(group))
}

func (n inner) ContinueExport(_ call.Group, _ []byte, done func([]byte, *call.Error)) {
	if n.OnContinueExport != nil {
		n.OnContinueExport(done)
	} else {
		done(nil, nil)
	}
}

func (n inner) Import(group call.Group, archive []byte, done func(*call.Error)) {
	n.Create(group, call.Level(archive[0]), done)
}

func (n inner) HoldMessages(group call.Group, _ time.Duration, done func(*call.Error)) {
	done(n.find(group))
}

func (n inner) Revive(group call.Group, _ call.Level, done func(*call.Error)) { done(n.find(group)) }

func (n inner) PutBlob(string, []byte, func(*call.Error)) { panic("the API keeps no blobs") }
func (n inner) GetBlob(string, func([]byte, *call.Error)) { panic("the API keeps no blobs") }

func (n inner) Deploy(name string, code function.Code, manifest function.Manifest, done func(function.Deployment, *call.Error)) {
	n.DeployVersion(function.Deployment{Name: name, Code: code, Manifest: manifest}, done)
}

func (n inner) DeployVersion(d function.Deployment, done func(function.Deployment, *call.Error)) {
	d.Version = 1
	for _, other := range n.functions {
		if other.Name == d.Name {
			d.Version++
		}
	}
	n.functions = append(slices.Clip(n.functions), d)
	n.version++
	done(d, nil)
}

func (inner) PrepareBound(_ string, _ time.Duration, done func(*call.Error)) { done(nil) }

func (n inner) Release(next []function.Deployment, done func([]function.Deployment, *call.Error)) {
	for i := range next {
		n.DeployVersion(next[i], func(d function.Deployment, _ *call.Error) { next[i] = d })
	}
	done(next, nil)
}

func (n inner) SetStanding(node string, standing member.Standing, done func(*call.Error)) {
	n.members = slices.Clone(n.members)
	n.members[slices.IndexFunc(n.members, func(m member.Member) bool { return m.Name == node })].Standing = standing
	n.version++
	done(nil)
}

func (n inner) RemoveDead(node string, _ bool, done func(*call.Error)) {
	n.SetStanding(node, member.Removed, done)
}

func (n inner) CountShortfall(supposed service.Absence, done func(service.Shortfall, *call.Error)) {
	done(service.Shortfall{Groups: 1, Some: []string{"f/g"}, Needed: supposed.Out}, nil)
}

func (n inner) Recover(wanted service.Recovery, done func(service.Recoveries, *call.Error)) {
	answer := service.Recoveries{Groups: []service.Recovered{}}
	for _, g := range wanted.Groups {
		answer.Groups = append(answer.Groups, service.Recovered{Group: g, Outcome: service.NotLost, Detail: "it has a majority"})
	}
	done(answer, nil)
}

func (n inner) SetSetting(name string, value []byte, done func(*call.Error)) {
	n.settings[name] = value
	n.version++
	done(nil)
}

func (n inner) AcceptClocks(done func(*call.Error)) {
	n.Skew = 0
	done(nil)
}

func (n inner) SwapSetting(name string, old, value []byte, done func(*call.Error)) {
	if bytes.Equal(n.settings[name], old) {
		n.SetSetting(name, value, done)
	} else {
		done(call.Errorf(call.Conflict, "it was changed"))
	}
}

func (inner) RaiseVersion(_ version.Cluster, _ []string, done func(*call.Error)) { done(nil) }

func (n inner) Query(node string, question []byte, done func([]byte, *call.Error)) {
	peer := n.Nodes[slices.IndexFunc(n.Nodes, func(p *Node) bool { return p.Name == node })]
	if peer.Queries++; peer.Mute {
		done(nil, call.Errorf(call.Timeout, "%s is silent", node))
		return
	}
	answer := peer.API.Answer(inner{peer}, n.Name, question)
	peer.LargestAnswer = max(peer.LargestAnswer, len(answer))
	done(answer, nil)
}

func (n inner) CatalogVersion() uint64           { return n.version }
func (n inner) Members() []member.Member         { return n.members }
func (n inner) Functions() []function.Deployment { return slices.Clone(n.functions) }
func (n inner) Setting(name string) []byte       { return n.settings[name] }
func (n inner) AwaitsTime() bool                 { return n.Guessing }
func (n inner) Lag() time.Duration               { return n.Lags }
func (n inner) AwaitsOperator() bool             { return n.Unsure }
func (n inner) SureOfTime() bool                 { return !n.Guessing && !n.Unsure }

func (n inner) Time() time.Time {
	if !n.StandsAt.IsZero() {
		return n.StandsAt
	}
	return time.Now().Add(n.Skew)
}

func (n inner) TimeByClocks() (likely, latest time.Time) {
	likely = n.Time()
	time.Sleep(n.Stalls)
	if n.Stalls = 0; n.NoClocks {
		return likely, time.Time{}
	}
	return likely, likely.Add(n.ClocksAhead + n.Lags)
}

func (n inner) Status() service.Status {
	move := service.Move{Group: call.Group{Function: "f", Name: "g"}, At: time.Unix(1, 0), From: "elsewhere", To: n.Name, Reason: "latency"}
	return service.Status{Name: n.Name, Ready: true, Version: version.Fourth, Owned: int64(len(n.groups)), RecentMoves: []service.Move{move},
		FeedHolds: []service.FeedHold{{Function: "f", Reader: "warehouse"}}}
}

// Outdated implements api.Host.
func (*Node) Outdated(version.Cluster) []string { return nil }

// usage is that of a node on which one method has run.
func usage() function.Usage {
	put := function.MethodUsage{Name: "put", Cost: function.Cost{Runs: 1}, Versions: []function.Outcomes{{Version: 1, Runs: 1}}}
	return function.Usage{Functions: []function.FunctionUsage{{Name: "f", Methods: []function.MethodUsage{put}}}}
}
