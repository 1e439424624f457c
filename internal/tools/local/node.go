package local

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"tagalong/internal/server"
)

var errClosing = errors.New("the cluster is stopping")

// node is a supervisor's hold on one of its nodes, across the node's runs.
type node struct {
	supervisor *Supervisor
	index      int // in slots and Cluster.Nodes

	mu      sync.Mutex // held for the length of a fault
	process *process   // the latest
	state   State

	stallOrders int // only the latest stands
}

func (n *node) name() string    { return n.supervisor.slots[n.index].Name }
func (n *node) url() string     { return n.supervisor.slots[n.index].URL }
func (n *node) dataDir() string { return n.supervisor.dir.path(n.name()) }
func (n *node) logPath() string { return n.supervisor.dir.path(logsDir, n.name()+".log") }

func (n *node) alive() bool { return n.process != nil && n.process.alive() }

func (n *node) launch() Launch {
	s := n.supervisor
	self, c := s.slots[n.index], s.cluster.City
	l := Launch{
		Self: self.Profile, Seeds: s.regionals(), DataDir: n.dataDir(), CacheDir: CacheDir(string(s.dir)), Placement: s.opts.Placement,
		ClientListen: s.listen.address(self.offset), PeerListen: s.listen.address(self.offset + 1),
		RoundTrips: map[string]time.Duration{}, Jitter: c.Jitter(), LinkMbit: c.LinkMbit, Switchboard: s.switchboardPath(), SyncTime: c.SyncTime(),
	}
	l.Spread = len(s.opts.Share.Machines) > 1
	if s.opts.TLS {
		l.HTTPSFile = s.dir.path(privateDir, httpsFile)
	}
	l.DeploySamples = n.process == nil && self.Name == l.Seeds[0].Name
	for _, peer := range c.Nodes {
		l.RoundTrips[peer.Name] = c.RoundTrip(self.Profile, peer)
	}
	return l
}

// record notes the node's new state. The caller holds n.mu.
func (n *node) record(state State) error {
	n.state = state
	s := n.supervisor
	s.mu.Lock()
	defer s.mu.Unlock()
	row := &s.cluster.Nodes[n.index]
	row.State, row.PID, row.DataDir, row.Log = state, n.process.handle.Pid, n.dataDir(), n.logPath()
	return s.publish()
}

// start runs the node unless it is running, and waits until it answers HTTP.
func (n *node) start(ctx context.Context) error {
	n.awaitDying(ctx)
	p, err := n.spawn()
	if p == nil || err != nil {
		return err
	}
	return n.await(ctx, p, func(ctx context.Context) error {
		_, err := n.health(ctx)
		return err
	})
}

// awaitDying lets a process end that someone else has just killed. Until then it looks alive, but answers nothing.
func (n *node) awaitDying(ctx context.Context) {
	n.mu.Lock()
	p, running := n.process, n.alive() && n.state == Running
	n.mu.Unlock()
	if !running {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	if _, err := n.health(ctx); err != nil {
		select {
		case <-p.ended:
		case <-ctx.Done():
		}
	}
}

func (n *node) spawn() (*process, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	s := n.supervisor
	switch {
	case s.isClosing():
		return nil, errClosing
	case n.alive() && n.state == Paused:
		return nil, fmt.Errorf("%s is paused, not killed: use `fault resume`", n.name())
	case n.alive():
		return nil, nil
	}
	launch := n.launch()
	if err := server.Enroll(launch.config(), s.currentSecrets()); err != nil {
		return nil, fmt.Errorf("enroll %s: %w", n.name(), err)
	}
	p, err := spawn(s.opts.Executable, launch, n.logPath(), s.lock)
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", n.name(), err)
	}
	n.process = p
	go n.noticeCrash(p)
	return p, n.record(Running)
}

func (n *node) noticeCrash(p *process) {
	<-p.ended
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == p && n.state != Killed && !n.supervisor.isClosing() {
		n.supervisor.opts.Log.Error("a node has ended", "node", n.name(), "how", p.fate(), "log", n.logPath())
		_ = n.record(Crashed) // there is nobody to tell, and the next change writes the file again
	}
}

// await polls until check passes, and gives up if the process ends.
func (n *node) await(ctx context.Context, p *process, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	err := poll(ctx, func() error {
		if !p.alive() {
			cancel()
		}
		attempt, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		return check(attempt)
	})
	switch {
	case err == nil:
		return nil
	case !p.alive():
		return fmt.Errorf("%s ended while starting (%s); %s ends with:\n%s", n.name(), p.fate(), n.logPath(), tail(n.logPath()))
	}
	return fmt.Errorf("%s did not become ready (see %s): %w", n.name(), n.logPath(), err)
}

func (n *node) health(ctx context.Context) (status int, err error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, n.url()+"/healthz", nil)
	if err != nil {
		return 0, err
	}
	resp, err := n.supervisor.cluster.Transport().RoundTrip(req)
	if err != nil {
		return 0, err
	}
	return resp.StatusCode, resp.Body.Close()
}

func tail(path string) string {
	text, _ := os.ReadFile(path)
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(lines[max(0, len(lines)-40):], "\n")
}

func (n *node) kill(context.Context) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.alive() {
		return nil
	}
	n.process.kill()
	return n.record(Killed)
}

func (n *node) pause(context.Context) error {
	return n.whileAlive(Paused, func() {
		if n.state == Paused {
			n.process.signal(syscall.SIGSTOP)
		} else {
			n.process.pause()
		}
	})
}

func (n *node) resume(context.Context) error {
	return n.whileAlive(Running, func() { n.process.signal(syscall.SIGCONT) })
}

func (n *node) whileAlive(next State, do func()) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.alive() {
		return fmt.Errorf("%s is not running: use `fault start`", n.name())
	}
	do()
	return n.record(next)
}

func (n *node) wipe(context.Context) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.checkEnded(); err != nil {
		return err
	}
	return os.RemoveAll(n.dataDir())
}

func (n *node) checkEnded() error {
	if n.alive() {
		return fmt.Errorf("%s is %s, and only a killed node can be wiped: use `fault kill` first", n.name(), n.state)
	}
	return nil
}
