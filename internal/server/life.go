package server

import (
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"tagalong/internal/api"
	"tagalong/internal/api/console"
	"tagalong/internal/api/traces"
	"tagalong/internal/env"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/rollback"
	"tagalong/internal/openfiles"
	"tagalong/internal/outbound/endpoint"
	"tagalong/internal/sandbox"
	"tagalong/internal/server/loop"
	"tagalong/internal/server/pki"
	"tagalong/internal/server/store"
	"tagalong/internal/server/transport"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

// life is one node on one store, with all that surrounds it. It is the node's env.Host and the API's Host.
type life struct {
	*process
	ctx     context.Context
	cancel  context.CancelCauseFunc
	failed  chan struct{} // closed when the store fails, or can't be read
	failure error         // why; set before that
	failing sync.Once

	loop     *loop.Loop
	store    *store.Store
	network  *transport.Network
	runner   *sandbox.Runner
	api      *api.Server
	outbound env.Outbound     // nil at an edge
	traces   *traces.Exporter // nil unless a collector is named

	published    atomic.Pointer[pki.Trust]
	trustChanged chan struct{}
	leases

	waits       waits
	laneThreads sync.WaitGroup
	roomAsked   chan struct{}
	roomyUntil  atomic.Int64 // see HasIdleCores

	turnsEnded atomic.Uint64
	stuck      atomic.Bool // see watchTurns

	lockedOut atomic.Bool // see watchCertificate

	// Turns own these.
	node           *node.Node
	condemned      bool
	catalogVersion uint64
	publishedAs    pki.SignedTrust
	memos          [][]byte       // in shared memory
	watermark      *env.Watermark // the first of those
	generation     machineGeneration
	uptime         uptimeClock
	bootIsDated    bool
}

var (
	errCondemned = errors.New("the cluster no longer counts this store")
	errRestored  = errors.New("the machine has been restored from a snapshot")
)

// newLife makes all the parts of a life but the node.
func (p *process) newLife() (_ *life, err error) {
	l := &life{process: p, failed: make(chan struct{}), trustChanged: make(chan struct{}, 1), roomAsked: make(chan struct{}, 1)}
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	if os.Getenv(traces.EndpointVariable) != "" {
		if l.traces, err = traces.New(l.ctx, p.cfg.Self.Name, p.cfg.Log); err != nil {
			return nil, fmt.Errorf("can't export traces: %w", err)
		}
	}
	if l.loop, err = loop.New(); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = l.end(err)
		}
	}()
	shares := shareOut(p.cfg.Self)
	l.waits = newWaits()
	l.loop.OnTurn, l.loop.Handles = l.waits.turned, l.failsOnRecord
	l.uptime.open(p.folder.boot())
	l.openLeases()
	apiConfig := api.Config{
		Self: p.cfg.Self, Host: l, Crew: &l.loop.Crew, Log: p.cfg.Log, Version: version.String(), Console: console.Handler(),
		SpoolDir: p.folder.dir, LoginKeys: p.folder.loginKeys(), TimeByUptime: l.uptime.now,
		Traces: l.traces, Metrics: l.waits.all, Usage: func() function.Usage { return l.runner.Usage() },
	}
	if p.cfg.Self.Kind == member.Edge {
		apiConfig.DialRegional = l.dialRegional
	}
	if authority := p.keys.get().Authority; authority != nil {
		apiConfig.Vault = endpoint.NewVault(authority.Key)
		l.outbound = endpoint.NewSender(l.ctx, apiConfig.Vault, openfiles.Shares().Endpoints, l.loop.Do)
	}
	l.api = api.New(apiConfig)
	if err := l.openStore(shares.store, l.waits.synced); err != nil {
		return nil, err
	}
	network := transport.Config{
		Name: p.cfg.Self.Name, Credentials: p.keys, History: rollback.History(p.keys.get().Stamp), Loop: l.loop, QueueBytes: shares.queue, Conditions: p.cfg.Conditions, Log: p.cfg.Log,
		Receive: func(from string, frame []byte) { l.node.Receive(from, frame) }, OnRefusal: l.onRefusal,
	}
	if p.keys.get().Authority != nil {
		network.ServeJoiner, network.ServeRequest, network.ServeSalvage = l.serveJoiner, p.passed.add, l.serveSalvage
		network.Trust = func() pki.Trust { return l.keys.get().Trust }
	}
	if l.network, err = transport.New(network); err != nil {
		return nil, err
	}
	l.runner, err = sandbox.New(sandbox.Config{
		Post: l.loop.Do, Crew: &l.loop.Crew, CacheDir: p.cfg.CacheDir, MemoryBytes: shares.sandbox, ModuleBytes: shares.modules, RunCompiler: p.cfg.governor.runCompiler,
		Log: func(line sandbox.LogLine) {
			l.api.Log(api.LogLine{Group: line.Group, Method: line.Method, Text: line.Text, Caller: line.Caller.String(), RequestID: node.RequestIDText(line.ID), Version: line.Version, Staged: line.Staged})
		},
		Fetch: func(ctx context.Context, hash string) ([]byte, error) {
			module, failure := l.Module(ctx, hash)
			return module, asError(failure)
		},
	})
	return l, err
}

func (l *life) openStore(memory int64, onWrite func(time.Duration)) error {
	return l.besideStore(func() (err error) {
		l.store, err = store.Open(store.Options{
			Dir: l.folder.store(), MemoryBytes: memory, Trusted: l.cfg.TrustDisk, Post: l.loop.Do, Watch: l.watchDisk, OnWrite: onWrite, Log: l.cfg.Log,
			Fail: func(err error) { l.fail(fmt.Errorf("the disk under %s failed: %w", l.folder.dir, err)) },
		})
		return err
	})
}

// fail ends a life whose turn may never end.
func (l *life) fail(cause error) {
	l.failing.Do(func() {
		l.failure = cause
		l.stop(cause)
		close(l.failed)
	})
}

// failsOnRecord takes the panic of a record that can't be read. The store stays in place: its checksums hold,
// so every node may have such records, and if all set their stores aside the cluster would be lost.
func (l *life) failsOnRecord(cause any) bool {
	record, ok := cause.(env.Unreadable)
	if ok {
		l.fail(fmt.Errorf("%s holds data that this release can't read, as from a build that was never released (%w). "+
			"If the other nodes run, move it away and this one rejoins empty; if not, start a new cluster and restore a backup", l.folder.store(), record))
	}
	return ok
}

// besideStore runs work on a goroutine of its own, which a failing store may keep.
func (l *life) besideStore(work func() error) error {
	done := make(chan error, 1)
	select {
	case <-l.failed:
	default:
		go func() {
			defer func() {
				if cause := recover(); cause != nil && !l.failsOnRecord(cause) {
					panic(cause)
				}
			}()
			done <- work()
		}()
	}
	select {
	case err := <-done:
		return err
	case <-l.failed:
		return l.failure
	}
}

func (l *life) isEmpty() (bool, error) {
	empty := true
	err := l.besideStore(func() error {
		l.store.Scan(nil, []byte{0xff, 0xff}, func(_, _ []byte) bool { empty = false; return false })
		return nil
	})
	return err == nil && empty, err
}

func (l *life) nodeConfig(seeds []member.Profile) node.Config {
	return node.Config{Self: l.cfg.Self, Seeds: seeds, Policy: placement.Policy(l.cfg.Placement), AcceptsJumps: l.cfg.AcceptsJumps,
		TimeByUptime: l.uptime.now, Uptime: machineUptime()}
}

func (l *life) env() env.Env {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // never fails
	return env.Env{
		FunctionLog: l.api.FunctionLog, TokenEnded: l.tokenEnded, KnowsPlayers: l.knowsPlayers,
		Clock: loop.Clock{}, Network: l.network, Disk: slowed(l.store, l.loop, l.cfg.SyncTime), Runner: l.runner, Host: l, Title: l, OldDiskNote: l, Authority: authority{l},
		Rand: rand.New(rand.NewChaCha8(seed)), Log: l.cfg.Log, TrustDisk: l.cfg.TrustDisk, Outbound: l.outbound,
	}
}

// start makes the node, and opens it to peers and clients.
func (l *life) start(seeds []member.Profile) error {
	return l.besideStore(func() (err error) {
		if err := l.openGeneration(); err != nil {
			l.cfg.Log.Warn("can't read the machine's generation, so a restore of its memory would go unnoticed", "cause", err)
		}
		l.Watermark() // which may show that the disk can't be trusted
		e := l.env()
		e.TrustDisk, l.restored = e.TrustDisk && !l.restored, false
		e.Threads = l.newThreads()
		if l.node, err = node.New(l.nodeConfig(seeds), e); err != nil {
			return err
		}
		l.node.AgeAccess(time.Since(*l.cityDate.Load()))
		if err := l.openTitle(); err != nil {
			return err
		}
		l.loop.Full = l.store.Swamped
		l.loop.Start(l.endTurn)
		l.current.Store(l)
		l.api.Greet(l.ports.clients)
		go l.watchTurns()
		go l.followCores()
		go l.followTrust()
		go l.keepLeases()
		go l.watchSpared()
		go l.becomeReady()
		go l.keepHandingIn()
		go l.watchCertificate()
		go l.followDate()
		for _, seed := range l.cfg.Seeds {
			if seed.Name == "" && seed.Address != l.cfg.Self.Address {
				go l.seekSeed(seed.Address)
			}
		}
		return nil
	})
}

// endTurn sends before it starts the sync, because a write waits longest for a peer's sync.
func (l *life) endTurn() (wakeAt time.Duration) {
	l.turnsEnded.Add(1)
	if !l.condemned {
		wakeAt = l.node.EndTurn()
	}
	if l.generation.changed() { // the last moment before this turn's frames and answers leave
		l.restored = true
		l.stop(errRestored)
	}
	if l.condemned || l.restored {
		return loop.Never
	}
	if now := l.node.CatalogVersion(); now != l.catalogVersion {
		l.catalogVersion = now
		l.learnTrust()
		l.expectPeers()
		l.runner.SetDeployed(l.node.Functions())
	}
	if !l.bootIsDated && l.node.SureOfTime() {
		l.bootIsDated = true
		l.dateBoot(l.node.Time().Add(l.node.Lag()))
	}
	if l.node.SureOfTime() {
		l.uptime.follow(l.node.TimeByClocks)
	}
	l.network.EndTurn()
	l.store.EndTurn()
	l.runner.EndTurn()
	l.api.EndTurn()
	return wakeAt
}

func (l *life) becomeReady() {
	for {
		ready, _ := api.Look(l.ctx, l.api, func(n service.Node) bool { return n.Status().Ready })
		if ready && (!l.cfg.DeploySamples || l.deploySamples()) {
			l.announce(l.cfg.Self)
			return
		}
		if !sleep(l.ctx, 25*time.Millisecond) {
			return
		}
	}
}

// stop ends the turns, and has the process end this life. The first cause stands.
func (l *life) stop(cause error) {
	l.loop.Stop()
	l.cancel(cause)
}

// end releases all that the life holds, and says why it ended.
func (l *life) end(cause error) error {
	l.stop(cause)
	l.current.CompareAndSwap(l, nil)
	if l.api.Close(); l.traces != nil {
		l.traces.Close()
	}
	if l.network != nil {
		l.network.Close()
	}
	err := l.besideStore(func() error {
		l.loop.Wait()
		l.laneThreads.Wait()
		l.uptime.close()
		if l.runner != nil {
			l.runner.Close()
		}
		if l.store == nil {
			return nil
		}
		return l.store.Close()
	})
	select {
	case <-l.failed:
		if l.burdened = true; errors.Is(context.Cause(l.ctx), store.ErrDamaged) {
			l.damage = l.failure.Error()
		}
	default:
	}
	if cause = context.Cause(l.ctx); err != nil && errors.Is(cause, context.Canceled) {
		return err
	}
	return cause
}

// Condemn ends this life; the next starts on an empty store.
func (l *life) Condemn(reason string) {
	if l.condemned = true; l.node != nil {
		l.salvage = l.node.Salvage()
	}
	l.stop(fmt.Errorf("%w: %s", errCondemned, reason))
}

// Health passes a verdict on to the API, which tells its clients.
func (l *life) Health(node string, up bool) {
	l.network.Health(node, up)
	if node == l.cfg.Self.Name && !up && l.node.Missed() {
		l.api.KeepAway()
	} else {
		l.api.Health(node, up)
	}
}

// Do runs f within a turn, while the lanes are parked.
func (l *life) Do(f func(service.Node)) {
	l.loop.Do(func() {
		l.node.Park()
		f(l.node)
	})
}

// Backlog is how long the oldest event has waited for its turn.
func (l *life) Backlog() time.Duration { return l.loop.Backlog() }

// Outdated names the connected peers whose release lacks a version.
func (l *life) Outdated(v version.Cluster) []string { return l.network.Outdated(v) }

// Traffic counts the bytes exchanged with each peer.
func (l *life) Traffic() (sent, received map[string]uint64) { return l.network.Traffic() }
