package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"tagalong/client"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/version"
)

// Deploy makes a module's export a function's current version. Deploying the current code changes nothing.
func (c *Cluster) Deploy(ctx context.Context, name string, module []byte, export string) (client.Deployment, error) {
	return c.DeployShare(ctx, name, module, export, 1)
}

// DeployShare is Deploy for a share of the function's groups.
func (c *Cluster) DeployShare(ctx context.Context, name string, module []byte, export string, share float64) (client.Deployment, error) {
	return c.deploy(ctx, name, module, export, share, new(atomic.Int64), 0)
}

// deploy may make only the given version, unless that is zero.
func (c *Cluster) deploy(ctx context.Context, name string, module []byte, export string, share float64, waits *atomic.Int64, only uint64) (deployed client.Deployment, err error) {
	err = c.asNextVersions(ctx, []string{name}, func(next map[string]uint64) error {
		if only != 0 && next[name] != only {
			return fmt.Errorf("version %d was deployed during the wait, so %w", next[name]-1, errOvertaken)
		}
		return c.Change(ctx, c.outwaitBound(ctx, waits, func(a *client.Admin) (err error) {
			if share == 1 {
				deployed, err = a.DeployVersion(ctx, name, next[name], module, export)
			} else {
				deployed, err = a.Stage(ctx, name, next[name], module, export, share)
			}
			return err
		}))
	})
	return deployed, err
}

// Release is DeployShare for several exports of a module, under their own names. All go live at once, or none does.
// Until an upgrade to version.Fourth is finished they go one after another, as before it, and an error comes with those that have gone.
func (c *Cluster) Release(ctx context.Context, names []string, module []byte, share float64) (deployed []client.Deployment, err error) {
	var waits atomic.Int64
	var meant map[string]uint64
	err = c.asNextVersions(ctx, names, func(next map[string]uint64) error {
		meant = next
		return c.Change(ctx, c.outwaitBound(ctx, &waits, func(a *client.Admin) (err error) {
			deployed, err = a.Release(ctx, module, next, share)
			return err
		}))
	})
	if code := client.CodeOf(err); share < 1 || errors.Is(err, errOvertaken) || code != client.Conflict && code != client.NotFound {
		return deployed, err
	} else if at, unread := c.clusterVersion(ctx); unread != nil || at >= version.Fourth {
		return nil, err
	}
	for _, name := range names {
		var only uint64
		if waits.Load() > 0 {
			only = meant[name]
		}
		one, err := c.deploy(ctx, name, module, name, 1, &waits, only)
		if err != nil {
			return deployed, err
		}
		deployed = append(deployed, one)
	}
	return deployed, nil
}

// Rollback deploys an earlier version's code again. Zero means the code before the current, but none that a rollback has left.
func (c *Cluster) Rollback(ctx context.Context, name string, version uint64) (deployed client.Deployment, err error) {
	var last error
	err = c.asNextVersions(ctx, []string{name}, func(next map[string]uint64) error {
		if last == nil || version != 0 { // after a rival's deploy, the one before would be another
			last = c.ChangeOnce(ctx, c.outwaitBound(ctx, new(atomic.Int64), func(a *client.Admin) (err error) {
				deployed, err = a.RollbackAs(ctx, name, version, next[name])
				return err
			}))
		}
		return last
	})
	return deployed, err
}

// RollbackModule is Rollback for all the functions that share a module with one.
func (c *Cluster) RollbackModule(ctx context.Context, name string) (deployed []client.Deployment, _ error) {
	all, err := c.Functions(ctx)
	if err == nil {
		err = c.ChangeOnce(ctx, c.outwaitBound(ctx, new(atomic.Int64), func(a *client.Admin) (err error) {
			deployed, err = a.RollbackModule(ctx, name, uint64(len(versionsOf(all, name)))+1)
			return err
		}))
	}
	return deployed, err
}

// asNextVersions tells each attempt at a deploy the versions that it is to make, so that one which was given up can't undo a later deploy.
func (c *Cluster) asNextVersions(ctx context.Context, names []string, attempt func(next map[string]uint64) error) (err error) {
	for tried := map[string]uint64(nil); tried == nil || client.CodeOf(err) == client.Conflict && !errors.Is(err, ErrUnknownOutcome) && !errors.Is(err, errOvertaken); {
		all, unread := c.Functions(ctx)
		next := map[string]uint64{}
		for _, name := range names {
			next[name] = uint64(len(versionsOf(all, name))) + 1
		}
		if unread != nil || maps.Equal(next, tried) { // or the conflict was with a rival's deploy
			return cmp.Or(err, unread)
		}
		tried, err = next, attempt(next)
	}
	return err
}

// A Rollout is how the functions that have a stage are faring, since that code was first staged.
type Rollout struct {
	Functions []client.Deployment `json:"functions"`
	Methods   []StagedMethod      `json:"methods"` // those that have run
	Silent    []string            `json:"silent,omitempty"`
	Restarted []string            `json:"restarted,omitempty"` // nodes that have started since, and know no earlier runs
}

// A StagedMethod has the runs of a method's two codes, at the nodes that answered.
type StagedMethod struct {
	Function string            `json:"function"`
	Method   string            `json:"method"`
	Stable   function.Outcomes `json:"stable"`
	Staged   function.Outcomes `json:"staged"`
}

// Staged lists the functions that have a stage.
func (c *Cluster) Staged(ctx context.Context) ([]client.Deployment, error) {
	all, err := c.Functions(ctx)
	return stagedAmong(all), err
}

func stagedAmong(all []client.Deployment) []client.Deployment {
	return slices.DeleteFunc(Latest(all), func(d client.Deployment) bool { return d.Stage == nil })
}

// Rollout asks every node.
func (c *Cluster) Rollout(ctx context.Context) (r Rollout, err error) {
	all, err := c.Functions(ctx)
	if r.Functions, r.Methods = stagedAmong(all), []StagedMethod{}; err != nil || len(r.Functions) == 0 {
		return r, err
	}
	type steps struct{ first, last uint64 }
	rollouts := map[string]steps{}
	for _, d := range r.Functions {
		rollouts[d.Name] = steps{function.StagedSince(versionsOf(all, d.Name)), d.Version}
	}
	status, err := Get(ctx, c, func(a *client.Admin) (client.ClusterStatus, error) {
		return a.Status(ctx, client.StatusQuery{Functions: true})
	})
	type code struct {
		function, method string
		staged           bool
	}
	sums := map[code]function.Outcomes{}
	for _, n := range status.Nodes {
		if n.Status == nil && n.Standing != member.Removed {
			r.Silent = append(r.Silent, n.Name)
		}
		for _, f := range n.Usage.Functions {
			rollout, staged := rollouts[f.Name]
			if staged && f.CountedFrom >= rollout.first && !slices.Contains(r.Restarted, n.Name) {
				r.Restarted = append(r.Restarted, n.Name)
			}
			for _, m := range f.Methods {
				for _, v := range m.Versions {
					if key := (code{f.Name, m.Name, v.Staged}); v.Version >= rollout.first && v.Version <= rollout.last {
						sum := sums[key]
						sums[key] = function.Outcomes{Version: rollout.last, Staged: v.Staged, Runs: sum.Runs + v.Runs, Crashes: sum.Crashes + v.Crashes, Refusals: sum.Refusals + v.Refusals}
					}
				}
			}
		}
	}
	for _, d := range r.Functions {
		for _, name := range slices.Sorted(maps.Keys(d.Manifest.Methods)) {
			if m := (StagedMethod{d.Name, name, sums[code{d.Name, name, false}], sums[code{d.Name, name, true}]}); m.Stable.Runs+m.Staged.Runs > 0 {
				r.Methods = append(r.Methods, m)
			}
		}
	}
	return r, err
}
