package operate

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tagalong/client"
	"tagalong/internal/call"
)

// planDeploys says what a restore must deploy, or why it can't begin. It changes nothing.
func (c *Cluster) planDeploys(ctx context.Context, backup *contents, overwrite bool) (deploys []client.Deployment, _ error) {
	present, err := c.Functions(ctx)
	if err != nil {
		return nil, err
	}
	for _, f := range Latest(backup.Functions) {
		have := versionsOf(present, f.Name)
		if len(have) > 0 && !overwrite {
			err := c.Groups(ctx, f.Name, func(name string) error {
				return fmt.Errorf("the cluster already has groups, such as %q: restore into a fresh one, or give --overwrite", f.Name+"/"+name)
			})
			if err != nil {
				return nil, err
			}
		}
		missing, err := missingVersions(have, versionsOf(backup.Functions, f.Name))
		if err != nil {
			return nil, err
		}
		deploys = append(deploys, missing...)
	}
	return deploys, nil
}

// restoreCatalog goes on past a function that the cluster refuses, as for a change of its level, or a lower bound in an outage. Its groups are left as they are.
func (r *restore) restoreCatalog(ctx context.Context, deploys []client.Deployment) error {
	for _, d := range deploys {
		if r.undeployed[d.Name] != nil {
			continue
		}
		if _, err := r.Deploy(ctx, d.Name, r.backup.modules[d.Code.Module], d.Code.Export); err != nil {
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
	return r.Do(ctx, func(a *client.Admin) error { return a.ReplacePlayers(ctx, r.backup.Players) })
}

func versionsOf(all []client.Deployment, name string) []client.Deployment {
	return slices.DeleteFunc(slices.Clone(all), func(d client.Deployment) bool { return d.Name != name })
}

// missingVersions gives what to deploy so that a function runs the backup's code, under the same version
// numbers if it can. A function that migrates its state goes by those numbers, so for it nothing less will do.
func missingVersions(have, want []client.Deployment) ([]client.Deployment, error) {
	sameCode := func(a, b client.Deployment) bool { return a.Code == b.Code }
	have, want = slices.CompactFunc(have, sameCode), slices.CompactFunc(want, sameCode) // one release makes one version of those
	if len(have) <= len(want) && slices.EqualFunc(have, want[:len(have)], sameCode) {
		return want[len(have):], nil
	}
	latest := want[len(want)-1:]
	if len(have) > len(want) && slices.EqualFunc(have[:len(want)], want, sameCode) {
		return latest, nil // a rollback
	}
	if latest[0].Migrates() {
		return nil, fmt.Errorf("%s migrates its state by version, and this cluster has other versions of it than the backup: restore into a cluster without it", latest[0].Name)
	}
	return latest, nil
}
