package local

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/server"
	"tagalong/samples"
)

var errWentBack = errors.New("the nodes' folders were put back to an earlier state")

// serve is awaitCalls, and takes a start on a folder that was put back as the wish to have that state.
func (s *Supervisor) serve(ctx context.Context) error {
	if err := s.awaitCalls(ctx); !errors.Is(err, errWentBack) {
		return err
	}
	if len(s.opts.Share.Machines) > 1 { // each would choose its own stamp
		return fmt.Errorf("%w: to accept the loss of later writes, run `tagalong accept-loss` on every machine, with one stamp", errWentBack)
	}
	stamp := rand.Text()
	s.opts.Log.Warn("this folder was put back to an earlier state, so later writes are lost", "dir", string(s.dir))
	if err := s.onAll(func(n *node) error { return n.kill(ctx) }); err != nil {
		return err
	}
	s.mu.Lock()
	s.secrets.Stamp = stamp
	s.mu.Unlock()
	err := s.onAll(func(n *node) error {
		if err := server.AcceptLoss(stamp, n.dataDir(), time.Now()); err != nil {
			return err
		}
		n.mu.Lock()
		n.process = nil // only a first start deploys the samples
		n.mu.Unlock()
		return n.start(ctx)
	})
	if err != nil {
		return err
	}
	return s.awaitCalls(ctx)
}

// awaitWentBack is nil once a node refuses peers whose folders went back with its own.
func awaitWentBack(ctx context.Context, admin *client.Admin, name string) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(500 * time.Millisecond):
		}
		status, _ := admin.Status(ctx, client.StatusQuery{Node: name}) // it is asked again
		if slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Status != nil && len(n.Status.WentBackWith) > 0 }) {
			return nil
		}
	}
}

// awaitCalls waits until a call would work at each of this machine's nodes that is still a member, without making one.
func (s *Supervisor) awaitCalls(ctx context.Context) error {
	slow := time.AfterFunc(30*time.Second, func() {
		s.opts.Log.Warn("the nodes are not ready yet; they need a majority of the regionals, and a new cluster on several machines needs --found", "logs", s.dir.path(logsDir))
	})
	defer slow.Stop()
	// The first node to fail ends the wait of all.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var removed sync.Map
	go s.findRemoved(ctx, &removed)
	_ = s.onAll(func(n *node) error {
		admin := client.NewAdmin(n.url(), client.Config{Token: s.token(), TLS: s.cluster.TLS()})
		defer admin.Close()
		go func() {
			if awaitWentBack(ctx, admin, n.name()) == nil {
				cancel(errWentBack)
			}
		}()
		n.mu.Lock()
		p := n.process
		n.mu.Unlock()
		err := n.await(ctx, p, func(ctx context.Context) error {
			if _, gone := removed.Load(n.name()); gone {
				return nil
			}
			return TakesCalls(ctx, admin)
		})
		if err != nil {
			cancel(err)
		}
		return nil
	})
	return context.Cause(ctx)
}

// findRemoved notes the names of the nodes that are no members any more. A revoked one runs, but will never take a call.
func (s *Supervisor) findRemoved(ctx context.Context, removed *sync.Map) {
	regionals := s.regionals()
	for i := 0; ; i++ {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
		admin := client.NewAdmin(regionals[i%len(regionals)].URL, client.Config{Token: s.token(), TLS: s.cluster.TLS()})
		members, _ := admin.Members(ctx) // the next regional may know
		admin.Close()
		for _, m := range members {
			if m.Standing == member.Removed {
				removed.Store(m.Name, nil)
			}
		}
	}
}

// TakesCalls is nil if a call to any sample would work at a node.
func TakesCalls(ctx context.Context, node *client.Admin) error {
	if err := node.Ready(ctx); err != nil {
		return err
	}
	functions, err := node.Functions(ctx)
	if err != nil {
		return err
	}
	for _, name := range samples.Names() {
		if !slices.ContainsFunc(functions, func(d client.Deployment) bool { return d.Name == name && !samples.Outdated(d.Code.Module) }) {
			return fmt.Errorf("the sample %s is not deployed", name)
		}
	}
	// Knowing that a group is absent takes the directory, as a birth does.
	if _, err := node.Inspect(ctx, "kv", "tagalong up"); client.CodeOf(err) != client.NotFound {
		return err
	}
	return node.Ready(ctx) // with the samples loaded
}
