package operate

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/version"
	"tagalong/samples"
)

// A deployStep makes one of the backup's versions current.
type deployStep struct {
	client.Deployment
	numbered bool // it must get its number in the backup
}

// planDeploys says what a restore must deploy, or why it can't begin. It changes nothing.
func (r *restore) planDeploys(ctx context.Context, overwrite bool) (deploys []deployStep, _ error) {
	present, err := r.Functions(ctx)
	if err != nil {
		return nil, err
	}
	r.standIns = map[string]function.Code{}
	for _, f := range Latest(r.backup.Functions) {
		have, want := versionsOf(present, f.Name), versionsOf(r.backup.Functions, f.Name)
		if len(have) > 0 && !overwrite {
			err := r.Groups(ctx, f.Name, func(name string) error {
				return fmt.Errorf("the cluster already has groups, such as %q: restore into a fresh one, or give --overwrite", f.Name+"/"+name)
			})
			if err != nil && !mayLackNewborn(err) {
				return nil, err
			}
		}
		// A new cluster has its release's samples. Only the number of a version that has been replaced still matters.
		if len(have) > 0 && len(want) > 1 && have[0].Code.Module == samples.Hash() && r.backup.beganWithSample(f.Name) {
			r.standIns[f.Name], want[0].Code = have[0].Code, have[0].Code
		}
		byVersion := r.backup.postponed[f.Name] || r.backup.ahead[f.Name] != 0
		missing, err := missingVersions(have, want, byVersion)
		if err != nil {
			return nil, err
		}
		// No other code may stand in for a version that is lost, so the numbers can't be kept.
		if slices.ContainsFunc(missing, r.backup.lacksModule) && !byVersion && !function.MayHaveMigrated(want[len(want)-1:], 0) {
			missing = []deployStep{{Deployment: f}}
		}
		deploys = append(deploys, missing...)
	}
	return deploys, nil
}

// beganWithSample reports whether a function's first version is of some release's samples: its module is the first of each of their names.
func (c *contents) beganWithSample(name string) bool {
	own := versionsOf(c.Functions, name)
	return len(own) > 0 && !slices.ContainsFunc(samples.Names(), func(sample string) bool {
		versions := versionsOf(c.Functions, sample)
		return len(versions) == 0 || versions[0].Code.Module != own[0].Code.Module
	})
}

func (c *Cluster) clusterVersion(ctx context.Context) (version.Cluster, error) {
	status, err := Get(ctx, c, func(a *client.Admin) (client.ClusterStatus, error) { return a.Status(ctx, client.StatusQuery{}) })
	return UpgradeOf(status).Version, err
}

// restoreCatalog goes on past a function that the cluster refuses, as for a change of its level, or a lower bound in an outage. Its groups are left as they are.
func (r *restore) restoreCatalog(ctx context.Context, deploys []deployStep) error {
	for _, d := range deploys {
		if r.undeployed[d.Name] != nil {
			continue
		}
		deployed, err := r.deployStep(ctx, d)
		if err == nil && d.numbered && deployed.Version != d.Version {
			err = call.Errorf(call.Conflict, "it became version %d", deployed.Version)
		}
		if err != nil {
			err = fmt.Errorf("deploy version %d of %s: %w", d.Version, d.Name, err)
			if code := client.CodeOf(err); code != client.Conflict && code != client.NoQuorum || errors.Is(err, ErrUnknownOutcome) {
				return err
			}
			if client.CodeOf(err) == client.Conflict {
				err = beyondMending{err}
			}
			r.undeployed[d.Name] = err
			r.add(call.Group{Function: d.Name, Name: everyOther}, err)
		}
	}
	if err := r.restoreSwitches(ctx); err != nil {
		return err
	}
	return r.restorePlayers(ctx)
}

func (c *contents) lacksModule(d deployStep) bool {
	return slices.ContainsFunc(c.summary.LostModules, func(lost LostModule) bool { return lost.Module == d.Code.Module })
}

func (r *restore) deployStep(ctx context.Context, d deployStep) (deployed client.Deployment, err error) {
	if r.backup.lacksModule(d) {
		return deployed, call.Errorf(call.Conflict, "the backup lacks its module, %s: deploy that yourself, and restore again", d.Code.Module)
	}
	saved := d.Deployment
	saved.Listed = saved.Listed || !d.numbered
	err = r.asNextVersions(ctx, []string{d.Name}, func(next map[string]uint64) error {
		saved.Version = next[d.Name]
		return r.Change(ctx, r.outwaitBound(ctx, new(atomic.Int64), func(a *client.Admin) (err error) {
			deployed, err = a.RestoreVersion(ctx, saved, r.backup.modules[d.Code.Module])
			return err
		}))
	})
	return deployed, err
}

// restorePlayers turns the players' limits back. Only a new cluster that has no login service, or no origins, gets the backup's:
// those may have been withdrawn since.
func (r *restore) restorePlayers(ctx context.Context) error {
	now, err := Get(ctx, r.Cluster, func(a *client.Admin) (client.Players, error) { return a.Players(ctx) })
	if err != nil {
		return err
	}
	saved, inUse := r.backup.Players, r.Overwrite && len(r.held) > 0
	if inUse || now.JWKSURL != "" || len(now.JWKS) > 0 {
		r.result.KeptLogin = saved.JWKSURL != now.JWKSURL || !bytes.Equal(saved.JWKS, now.JWKS) || saved.Issuer != now.Issuer || saved.Audience != now.Audience
		saved.JWKSURL, saved.JWKS, saved.Issuer, saved.Audience = "", nil, "", ""
	}
	if inUse || len(now.Origins) > 0 {
		r.result.KeptLogin, saved.Origins = r.result.KeptLogin || !slices.Equal(saved.Origins, now.Origins), nil
	}
	update, err := json.Marshal(saved) // which names no setting that is zero
	if err != nil {
		return err
	}
	return r.Do(ctx, func(a *client.Admin) error { return a.UpdatePlayers(ctx, update) })
}

func versionsOf(all []client.Deployment, name string) []client.Deployment {
	return slices.DeleteFunc(slices.Clone(all), func(d client.Deployment) bool { return d.Name != name })
}

// missingVersions gives what to deploy so that a function runs the backup's code, under the same version
// numbers if it can. A function that has a hook, or owes one, goes by those numbers, so for it nothing less will do.
func missingVersions(have, want []client.Deployment, byVersion bool) (missing []deployStep, _ error) {
	shared, latest := min(len(have), len(want)), want[len(want)-1]
	agree := slices.EqualFunc(have[:shared], want[:shared], func(a, b client.Deployment) bool { return a.Code == b.Code })
	// Code that is new here would pass for a successor of the hook, and run on any group that the restore missed.
	dropsHook := function.MayHaveMigrated(have[max(len(have)-1, 0):], 0) && !slices.ContainsFunc(have, func(d client.Deployment) bool { return d.Code == latest.Code })
	switch {
	case agree && len(have) <= len(want):
		for i := len(have); i < len(want); i++ {
			missing = append(missing, deployStep{Deployment: want[i], numbered: true})
		}
	case !agree && (function.MayHaveMigrated(want[len(want)-1:], 0) || byVersion || dropsHook):
		return nil, fmt.Errorf("%s migrates its state by version, and this cluster has other versions of it than the backup: restore into a cluster without it", latest.Name)
	case have[len(have)-1].Code != latest.Code || have[len(have)-1].Stage != nil: // a rollback, as a rule
		missing = []deployStep{{Deployment: latest}}
	}
	return missing, nil
}
