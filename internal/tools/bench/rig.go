package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/local"
)

// A rig is a cluster on this machine with every default, and no injected delay.
type rig struct {
	Options
	cores      cores
	dedicated  bool // as in suite
	dir        string
	supervisor *local.Supervisor
	token      string
	entries    []local.Node // the edges, or the regionals if there are none
	admin      *client.Admin
	made       map[shape]*counters
	prefix     string // of their names
	failure    string // of a call in the present case
}

func startRig(ctx context.Context, s suite, o Options, cores cores) (_ *rig, err error) {
	spec := city.Sized(city.RoundTrips{}, s.edges)
	spec.DomainSize = 1
	c, err := spec.Generate()
	if err != nil {
		return nil, err
	}
	for i := range c.Nodes {
		c.Nodes[i].Cores, c.Nodes[i].MemoryMiB = o.Cores, cmp.Or(s.memoryMiB, c.Nodes[i].MemoryMiB)
	}
	r := &rig{Options: o, cores: cores, dedicated: s.dedicated, made: map[shape]*counters{}}
	if r.dir, err = os.MkdirTemp(o.Dir, "tagalong-bench-"); err != nil {
		return nil, err
	}
	if r.supervisor, err = local.Up(ctx, local.Options{Dir: r.dir, City: c, Executable: o.Executable}); err != nil {
		return nil, errors.Join(err, os.RemoveAll(r.dir))
	}
	cluster := r.supervisor.Cluster()
	for _, n := range cluster.Nodes {
		if s.edges == 0 || n.Kind == member.Edge && (!s.dedicated || r.entries == nil) {
			r.entries = append(r.entries, n)
		}
	}
	r.token = cluster.Token
	r.admin = client.NewAdmin(r.entries[0].URL, client.Config{Token: r.token})
	if err := r.confineNodes(); err != nil {
		return nil, errors.Join(err, r.close())
	}
	return r, nil
}

// at gives a rig whose calls enter at one node, and whose groups are born there.
func (r *rig) at(entry local.Node) *rig {
	own := *r
	own.entries, own.made, own.prefix = []local.Node{entry}, map[shape]*counters{}, entry.Name+"-"
	return &own
}

func (r *rig) confineNodes() (err error) {
	for _, n := range r.supervisor.Cluster().Nodes {
		if !r.dedicated || n.Name == r.entries[0].Name {
			err = errors.Join(err, r.cores.confine(n.PID))
		}
	}
	return err
}

func (r *rig) close() error {
	r.admin.Close()
	r.supervisor.Close()
	return os.RemoveAll(r.dir)
}

// usage adds up what the nodes say of themselves.
type usage struct {
	nodes               float64
	cpu                 time.Duration
	rssBytes            float64
	entryBytes          float64 // the first entry's part of those
	resident, evictions float64
}

func (r *rig) usage(ctx context.Context) (u usage, _ error) {
	status, err := r.admin.Status(ctx, client.StatusQuery{})
	if err != nil {
		return u, err
	}
	for _, n := range status.Nodes {
		if n.Status == nil {
			return u, fmt.Errorf("%s does not answer: %s", n.Name, n.Error)
		}
		u.nodes++
		u.cpu += time.Duration(n.Process.CPUSeconds * float64(time.Second))
		u.rssBytes += float64(n.Process.RSSBytes)
		if n.Name == r.entries[0].Name {
			u.entryBytes = float64(n.Process.RSSBytes)
		}
		u.resident += float64(n.Status.Resident)
		u.evictions += float64(n.Status.Counters.Evictions)
	}
	return u, nil
}

// eventually repeats check until it passes, for some seconds at most.
func eventually(ctx context.Context, check func() error) error {
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(2 * time.Millisecond) {
		if err := check(); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}
