package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tagalong/internal/api"
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/server/store"
)

// process is what outlasts a node's lives. A life ends, and the next begins on an empty store,
// when the store turns out to be old, retired or damaged past mending.
type process struct {
	cfg     Config
	ports   ports
	passed  *passedRequests
	folder  *folder
	volume  volume
	keys    *keyring
	current atomic.Pointer[life]
	ready   sync.Once
	counted bool // by the root, in some life. Turns own it

	salvage   [][]byte   // of a life that has just been condemned
	salvaging sync.Mutex // guards the folder's file of those

	restored bool // the machine has been, from a snapshot, since the last life began

	burdened bool   // a store has failed while it was open, and can't be freed
	damage   string // why, if that store has yet to be mended
}

// Run runs a node until ctx ends, or until its disk fails. It takes charge of the process's use of cores and memory.
func Run(ctx context.Context, cfg Config) error {
	if err := cfg.complete(); err != nil {
		return err
	}
	warnAboveLimits(cfg.governor.limits, cfg.Self, cfg.Log)
	defer cfg.governor.keepToBudget(cfg.Self.Cores)()
	return untilStopped(ctx, func() error { return (&process{cfg: cfg}).run(ctx) })
}

func (p *process) run(ctx context.Context) error {
	p.inherit()
	ports, err := listen(&p.cfg)
	if err != nil {
		return err
	}
	p.ports = ports
	defer ports.close()
	if p.folder, err = lockFolder(p.cfg.DataDir); err != nil {
		return err
	}
	defer p.folder.unlock()
	defer p.watchSpace(ctx)()
	if p.cfg.TrustDisk && !store.KeepsBirths(p.folder.lock.Name()) {
		return fmt.Errorf("the disk can't be trusted: the file system under %s gives no file's time of birth, so a copy of the folder could pass for it. "+
			"Use ext4, XFS or Btrfs on Linux, or leave out --trust-disk", p.folder.dir)
	}
	if err := p.folder.checkNotDisplaced(); err != nil {
		return errors.Join(err, p.handInAtExit(ctx))
	}

	clients := p.httpServer()
	api.Guard(clients)
	defer serve(clients, ports.clients)()
	p.passed = newPassedRequests(ports.peers)
	defer serve(p.httpServer(), p.passed)()
	go p.acceptPeers(ports.peers)

	if err = p.loadOrJoin(ctx); err == nil {
		err = p.live(ctx)
	}
	if ctx.Err() != nil && (errors.Is(err, context.Canceled) || errors.Is(err, ctx.Err())) {
		return nil
	}
	return err
}

func (p *process) httpServer() *http.Server {
	return &http.Server{
		Handler:           p,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       5 * time.Minute,
		ErrorLog:          slog.NewLogLogger(p.cfg.Log.Handler(), slog.LevelWarn),
	}
}

func serve(server *http.Server, listener net.Listener) (stop func()) {
	go func() { _ = server.Serve(listener) }()
	return func() {
		// The API has failed its requests by now, and needs only a moment to say so.
		grace, cancel := context.WithTimeout(context.Background(), 200*time.Millisecond)
		defer cancel()
		_ = server.Shutdown(grace)
		_ = server.Close()
	}
}

func (p *process) loadOrJoin(ctx context.Context) (err error) {
	if p.keys, err = loadKeyringOf(p.folder, p.cfg.Self); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	granted, err := join(ctx, p.cfg)
	if err != nil {
		return err
	}
	p.keys, err = newKeyring(p.folder, granted)
	return err
}

func (p *process) live(ctx context.Context) error {
	for {
		var err error
		if p.damage == "" {
			if err = p.liveOnce(ctx); errors.Is(err, errRestored) {
				p.cfg.Log.Warn("the node starts again", "cause", err)
				continue
			} else if p.rebuildStore(ctx, err) {
				continue
			}
		}
		if p.damage != "" {
			if err = p.mendStore(ctx); err == nil {
				continue
			}
		}
		if p.folder.checkNotDisplaced() != nil {
			return errors.Join(err, p.handInAtExit(ctx))
		}
		if !errors.Is(err, store.ErrDamaged) && !errors.Is(err, errCondemned) {
			return err
		}
		if failure := p.changeSalvage(func(earlier [][]byte) [][]byte { return append(earlier, p.salvage...) }); failure != nil {
			return errors.Join(err, failure)
		}
		p.salvage = nil
		aside, failure := store.SetAside(p.folder.store())
		if failure != nil {
			return errors.Join(err, failure)
		}
		p.cfg.Log.Warn("set the store aside; the node rejoins empty", "cause", err, "kept_in", aside)
		p.shedBurden(ctx)
	}
}

func (p *process) liveOnce(ctx context.Context) (err error) {
	l, err := p.newLife()
	if err != nil {
		return err
	}
	defer func() { err = l.end(err) }()
	empty, err := l.isEmpty()
	if err != nil {
		return err
	}
	if err := l.besideStore(func() error { return l.claimStore(empty) }); err != nil {
		return err
	}
	seeds, err := nameSeeds(ctx, p.cfg, p.keys, empty)
	if err != nil {
		return err
	}
	if err := p.markStored(); err != nil {
		return err
	}
	if err := l.start(seeds); err != nil {
		return err
	}
	select {
	case <-l.ctx.Done():
	case <-ctx.Done():
		l.leave()
	}
	return context.Canceled // unless the life has a cause of its own
}

func (p *process) announce(self member.Profile) {
	p.ready.Do(func() {
		p.cfg.Log.Info("ready", "url", self.URL, "address", self.Address)
		if p.cfg.OnReady != nil {
			p.cfg.OnReady(self)
		}
	})
}

func (p *process) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch l := p.current.Load(); {
	case l == nil:
		api.Refuse(w, r, call.Errorf(call.NoQuorum, "the node is starting"))
	case l.stuck.Load() && !strings.HasPrefix(r.URL.Path, "/debug/"): // a profile shows where
		api.Refuse(w, r, call.Errorf(call.NoQuorum, "the node's work is stuck, as on a disk that hangs: use another node"))
	case l.lockedOut.Load():
		api.Refuse(w, r, call.Errorf(call.NoQuorum, lockedOut))
	default:
		l.api.ServeHTTP(w, r)
	}
}

func (p *process) acceptPeers(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		switch l := p.current.Load(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			p.cfg.Log.Warn("can't accept a peer", "cause", err)
			time.Sleep(time.Second)
		case l == nil:
			_ = conn.Close()
		default:
			l.network.Accept(conn)
		}
	}
}
