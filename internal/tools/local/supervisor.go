package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tagalong/internal/member"
	"tagalong/internal/node/placement"
	"tagalong/internal/server"
	"tagalong/internal/server/pki"
	"tagalong/internal/server/transport"
	"tagalong/internal/tools/city"
)

const (
	startTimeout = 5 * time.Minute
	stopTimeout  = 5 * time.Second // from SIGTERM to SIGKILL
)

// Options say what to run.
type Options struct {
	Dir        string
	City       *city.City   // nil means the folder's own, or DefaultCity
	Placement  string       // empty means follow
	Executable string       // the tagalong binary; empty means this process's
	Log        *slog.Logger // told of slow starts and of crashes
	Share      *Share       // nil runs the whole city on loopback
	TLS        bool         // the nodes serve HTTPS; only on loopback
}

// Share says which part of a city that spans machines is this one's. All machines need the same City, Machines, Packing and Secrets.
type Share struct {
	Machines []Machine
	Packing  Packing
	Index    int
	Listen   string // the host to listen on; empty means the machine's own
	Secrets  server.Secrets
	// Found allows a new cluster. Without it an empty folder only joins, so a replaced machine can't found a rival.
	Found bool
}

// Supervisor is the parent of one machine's nodes.
type Supervisor struct {
	opts   Options
	dir    folder
	slots  []slot
	listen Machine
	nodes  map[string]*node // those of this machine
	lock   *os.File
	board  *transport.Switchboard
	undo   []func() // for Close to run, last first
	closed sync.Once

	mu        sync.Mutex // guards the rest, and the switchboard; taken after a node's
	secrets   server.Secrets
	cluster   Cluster
	published bool
	closing   bool
}

// Up starts the nodes, and returns once calls work. After that ctx has no effect: Close stops them.
func Up(ctx context.Context, opts Options) (_ *Supervisor, err error) {
	opts.Placement = cmp.Or(opts.Placement, "follow")
	if _, err := placement.ParsePolicy(opts.Placement); err != nil {
		return nil, err
	}
	if opts.Executable == "" {
		if opts.Executable, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	opts.Log = cmp.Or(opts.Log, slog.New(slog.DiscardHandler))
	dir, err := filepath.Abs(opts.Dir)
	if err != nil {
		return nil, err
	}
	s := &Supervisor{opts: opts, dir: folder(dir), nodes: map[string]*node{}}
	for _, step := range []func(context.Context) error{s.claim, s.prepare, s.startAll, s.serve} {
		if err := step(ctx); err != nil {
			s.Close()
			return nil, cmp.Or(ctx.Err(), err)
		}
	}
	s.mu.Lock()
	s.published = true
	err = s.publish()
	s.mu.Unlock()
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// claim takes the folder and the ports, and lays the city out.
func (s *Supervisor) claim(ctx context.Context) (err error) {
	if s.lock, err = s.dir.lock(ctx); err != nil {
		return err
	}
	s.undo = append(s.undo, func() { _ = s.lock.Close() })
	if err := os.Remove(s.dir.path(clusterFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.undo = append(s.undo, func() { _ = os.Remove(s.dir.path(clusterFile)) })
	c, err := s.dir.chooseCity(s.opts.City)
	if err != nil {
		return err
	}

	var share Share
	var given *server.Secrets
	if s.opts.Share != nil {
		share, given = *s.opts.Share, &s.opts.Share.Secrets
	} else {
		machine, release, err := ClaimPorts(string(s.dir), portsFor(len(c.Nodes)))
		if err != nil {
			return err
		}
		s.undo = append(s.undo, release)
		share = Share{Machines: []Machine{machine}, Found: true}
	}
	s.opts.Share = &share
	if share.Index < 0 || share.Index >= len(share.Machines) {
		return fmt.Errorf("there is no machine %d: the list runs from 0 to %d", share.Index, len(share.Machines)-1)
	}
	s.listen = share.Machines[share.Index]
	s.listen.Host = cmp.Or(share.Listen, s.listen.Host)
	if s.slots, err = layOut(c, share.Machines, share.Packing); err != nil {
		return err
	}
	for i, slot := range s.slots {
		if slot.machine == share.Index {
			s.nodes[slot.Name] = &node{supervisor: s, index: i}
		}
	}
	if err := awaitRelease(ctx, func() error { return checkFree(s.listen, portsFor(len(s.nodes))) }); err != nil {
		return err
	}
	if s.secrets, err = s.dir.secrets(given, func(root pki.Root) (string, error) { return s.learnFounding(ctx, root) }); err != nil {
		return err
	}
	for _, slot := range s.slots { // a node that starts empty joins the others' history
		s.secrets.Stamp = cmp.Or(s.secrets.Stamp, server.StampOf(s.dir.path(slot.Name)))
	}
	var certificate string
	if s.opts.TLS {
		if certificate, err = s.serveHTTPS(); err != nil {
			return fmt.Errorf("make a certificate: %w", err)
		}
	}
	s.cluster = describe(c, s.slots, share.Machines, s.secrets.AdminToken, s.opts.Placement)
	s.cluster.Certificate = certificate
	return s.dir.saveCity(c)
}

func describe(c *city.City, slots []slot, machines []Machine, token, placement string) Cluster {
	cluster := Cluster{Token: token, Placement: placement, City: c}
	for _, s := range slots {
		cluster.Nodes = append(cluster.Nodes, Node{
			Name: s.Name, Kind: s.Kind, Metro: s.Metro, Domain: s.Domain, URL: s.URL,
			Supervisor: "http://" + machines[s.machine].address(0), Machine: s.machine,
		})
	}
	return cluster
}

// Attach writes a folder through which this machine can use a cluster that runs on others.
func Attach(dir string, c *city.City, share Share) error {
	slots, err := layOut(c, share.Machines, share.Packing)
	if err != nil {
		return err
	}
	f := folder(dir)
	if f.has(privateDir, lockFile) {
		return fmt.Errorf("%s holds nodes of its own: give another --dir", dir)
	}
	if err := os.MkdirAll(f.path(privateDir), 0o700); err != nil {
		return err
	}
	if err := f.saveCity(c); err != nil {
		return err
	}
	return writeJSON(f.path(clusterFile), describe(c, slots, share.Machines, share.Secrets.AdminToken, ""))
}

// prepare makes the switchboard, founds a new cluster, and listens for faults.
func (s *Supervisor) prepare(context.Context) (err error) {
	var names []string
	for _, slot := range s.slots {
		names = append(names, slot.Name)
	}
	if err := transport.CreateSwitchboard(s.switchboardPath(), names); err != nil {
		return err
	}
	if s.board, err = transport.OpenSwitchboard(s.switchboardPath()); err != nil {
		return err
	}
	s.undo = append(s.undo, func() { _ = s.board.Close() })

	if founder := s.founder(); founder != nil {
		if err := s.dir.foundOnce(founder.launch().config(), s.secrets); err != nil {
			return fmt.Errorf("found the cluster: %w", err)
		}
	}

	listener, err := net.Listen("tcp", s.listen.address(0))
	if err != nil {
		return err
	}
	faults := &http.Server{Handler: s.faultHandler(), ReadTimeout: 10 * time.Second}
	go func() { _ = faults.Serve(listener) }()
	s.undo = append(s.undo, func() { _ = faults.Close() })
	return nil
}

func (s *Supervisor) switchboardPath() string { return s.dir.path(privateDir, "switchboard") }

func (s *Supervisor) regionals() (seeds []member.Profile) {
	for _, slot := range s.slots {
		if slot.Kind == member.Regional {
			seeds = append(seeds, slot.Profile)
		}
	}
	return seeds
}

func (s *Supervisor) startAll(ctx context.Context) error {
	s.undo = append(s.undo, s.stopAll)
	return s.onAll(func(n *node) error { return n.start(ctx) })
}

func (s *Supervisor) stopAll() {
	_ = s.onAll(func(n *node) error {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.process == nil {
			return nil
		}
		n.process.signal(syscall.SIGTERM)
		n.process.signal(syscall.SIGCONT)
		select {
		case <-n.process.ended:
		case <-time.After(stopTimeout):
			n.process.kill()
		}
		return nil
	})
}

func (s *Supervisor) onAll(do func(*node) error) error {
	var all errgroup.Group
	for _, n := range s.nodes {
		all.Go(func() error { return do(n) })
	}
	return all.Wait()
}

// publish rewrites cluster.json, once it exists. The caller holds s.mu.
func (s *Supervisor) publish() error {
	if !s.published || s.closing {
		return nil
	}
	return writeJSON(s.dir.path(clusterFile), s.cluster)
}

// Cluster describes the nodes as they are now.
func (s *Supervisor) Cluster() *Cluster {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.cluster
	c.Nodes = slices.Clone(c.Nodes)
	return &c
}

// Close stops every node and keeps their data.
func (s *Supervisor) Close() {
	s.closed.Do(func() {
		s.mu.Lock()
		s.closing = true
		s.mu.Unlock()
		for _, undo := range slices.Backward(s.undo) {
			undo()
		}
	})
}
