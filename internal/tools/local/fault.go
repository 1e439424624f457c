package local

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// Kill ends nodes with SIGKILL. Like every fault, it returns once it is in force, and may be repeated.
func (c *Cluster) Kill(ctx context.Context, nodes ...string) error {
	return c.onNodes(ctx, "kill", nodes)
}

// Start runs killed nodes again at the same URLs. It returns once they listen; /healthz says when they are ready.
func (c *Cluster) Start(ctx context.Context, nodes ...string) error {
	return c.onNodes(ctx, "start", nodes)
}

// Pause stops nodes with SIGSTOP.
func (c *Cluster) Pause(ctx context.Context, nodes ...string) error {
	return c.onNodes(ctx, "pause", nodes)
}

// Resume lets paused nodes go on.
func (c *Cluster) Resume(ctx context.Context, nodes ...string) error {
	return c.onNodes(ctx, "resume", nodes)
}

// Wipe deletes the data of killed nodes.
func (c *Cluster) Wipe(ctx context.Context, nodes ...string) error {
	return c.onNodes(ctx, "wipe", nodes)
}

// Cut silently drops what the From nodes send to the To nodes and, unless it is OneWay, the reverse.
// An empty side stands for every node that is not on the other.
type Cut struct {
	From   []string `json:"from"`
	To     []string `json:"to"`
	OneWay bool     `json:"one_way"`
}

// Partition cuts each set off from all other nodes, in place of any earlier cuts.
func (c *Cluster) Partition(ctx context.Context, sets ...[]string) error {
	var cuts []Cut
	for _, set := range sets {
		if len(set) > 0 {
			cuts = append(cuts, Cut{From: set})
		}
	}
	return c.SetCuts(ctx, cuts...)
}

// Heal ends all cuts.
func (c *Cluster) Heal(ctx context.Context) error { return c.SetCuts(ctx) }

// SetCuts replaces the cuts in force. They also bind nodes that are resumed or started later.
func (c *Cluster) SetCuts(ctx context.Context, cuts ...Cut) error {
	for _, cut := range cuts {
		for _, name := range slices.Concat(cut.From, cut.To) {
			if _, err := c.Node(name); err != nil {
				return err
			}
		}
	}
	return c.sendAll(ctx, "cut", order{Cuts: cuts})
}

// AdoptToken tells the supervisors that the admin token has been rotated, and they rewrite their folders.
func (c *Cluster) AdoptToken(ctx context.Context, token string) error {
	return c.sendAll(ctx, "token", order{Token: token})
}

func (c *Cluster) sendAll(ctx context.Context, action string, o order) error {
	orders := map[string]order{}
	for _, n := range c.Nodes {
		orders[n.Supervisor] = o
	}
	return c.send(ctx, action, orders)
}

// order is the body of a request to a supervisor.
type order struct {
	Nodes []string `json:"nodes,omitempty"`
	Cuts  []Cut    `json:"cuts,omitempty"`
	Token string   `json:"token,omitempty"`
	Share float64  `json:"share,omitempty"`
}

func (c *Cluster) onNodes(ctx context.Context, action string, names []string) error {
	return c.orderNodes(ctx, action, order{}, names)
}

// orderNodes gives each supervisor an order for those of the nodes that it runs.
func (c *Cluster) orderNodes(ctx context.Context, action string, o order, names []string) error {
	orders := map[string]order{}
	for _, name := range names {
		n, err := c.Node(name)
		if err != nil {
			return err
		}
		o.Nodes = append(orders[n.Supervisor].Nodes, name)
		orders[n.Supervisor] = o
	}
	return c.send(ctx, action, orders)
}

func (c *Cluster) send(ctx context.Context, action string, orders map[string]order) error {
	var all errgroup.Group
	for supervisor, o := range orders {
		if c.deliver != nil {
			c.deliver(supervisor, action, o)
		} else {
			all.Go(func() error { return c.post(ctx, supervisor, action, o) })
		}
	}
	return all.Wait()
}

var errNoSupervisor = errors.New("the cluster's `tagalong up` does not answer")

func (c *Cluster) post(ctx context.Context, supervisor, action string, o order) error {
	body, err := json.Marshal(o)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, supervisor+"/v1/faults/"+action, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Authorization", "Bearer "+c.Token)
	// An order can be repeated, and this lets net/http do so when it finds that a kept connection was closed.
	req.Header["Idempotency-Key"] = nil
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return fmt.Errorf("%w: %w", errNoSupervisor, err)
	}
	defer func() { _ = resp.Body.Close() }()
	if resp.StatusCode == http.StatusNoContent {
		return nil
	}
	detail, _ := io.ReadAll(io.LimitReader(resp.Body, 1<<16))
	return errors.New(strings.TrimSpace(string(detail)))
}
