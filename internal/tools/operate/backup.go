package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/function"
)

const (
	groupsAtOnce = 64 // exports or imports in flight
	deletionTime = 30 * time.Second
)

// Summary describes a backup. Each group is in it as it stood at some moment from Began to Ended,
// and all agree on the messages between them.
type Summary struct {
	Began     time.Time `json:"began"`
	Ended     time.Time `json:"ended"`
	Functions int       `json:"functions"`
	Groups    int64     `json:"groups"`
	Bytes     int64     `json:"bytes"` // of groups, before compression
}

// Backup writes every function and group while calls go on. It fails rather than leave a group out.
func (c *Cluster) Backup(ctx context.Context, w io.Writer) (Summary, error) {
	summary := Summary{Began: time.Now()}
	archive, err := newArchiveWriter(w)
	if err != nil {
		return summary, err
	}
	functions, err := c.backUpCatalog(ctx, archive)
	if err != nil {
		return summary, err
	}

	summary.Functions = len(Latest(functions))
	groups := &cut{export: c.export, archive: archive, saved: map[call.Group]*saved{}, summary: &summary}
	err = groups.round(ctx, 0, func(ctx context.Context, save func(call.Group)) error {
		for _, f := range Latest(functions) {
			// In this order, a group that is deleted meanwhile is in one list or the other.
			for _, list := range []lister{(*client.Admin).List, (*client.Admin).ListDeleted} {
				err := c.eachListed(ctx, list, f.Name, func(name string) error {
					save(call.Group{Function: f.Name, Name: name})
					return ctx.Err()
				})
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return summary, err
	}
	if err := groups.settle(ctx); err != nil {
		return summary, err
	}

	// A group migrated by a newer version would be restored under code that doesn't know its state.
	after, err := c.Functions(ctx)
	if err != nil {
		return summary, err
	}
	if len(after) != len(functions) {
		return summary, errors.New("a function was deployed during the backup: run it again")
	}
	summary.Ended = time.Now()
	return summary, errors.Join(archive.putJSON(summaryEntry, summary), archive.close())
}

// export gives a group's archive, or its remains if it is deleted, or nil if there never was such a group.
func (c *Cluster) export(ctx context.Context, g call.Group, hold time.Duration) (state []byte, deleted bool, err error) {
	for began := time.Now(); ; {
		state, err = Get(ctx, c, func(a *client.Admin) ([]byte, error) {
			if hold > 0 {
				if err := a.HoldMessages(ctx, g.Function, g.Name, hold); err != nil {
					return nil, err
				}
			}
			return a.Export(ctx, g.Function, g.Name)
		})
		if client.CodeOf(err) != client.NotFound {
			return state, false, err
		}
		state, err = Get(ctx, c, func(a *client.Admin) ([]byte, error) { return a.Remains(ctx, g.Function, g.Name) })
		if client.CodeOf(err) == client.NotFound {
			return nil, false, nil
		}
		// A conflict says that the group was born just now, or that the directory has yet to hear of its end.
		if client.CodeOf(err) != client.Conflict || time.Since(began) > deletionTime || !pause(ctx) {
			return state, true, err
		}
	}
}

func (c *Cluster) backUpCatalog(ctx context.Context, archive *archiveWriter) (_ []client.Deployment, err error) {
	m := manifest{Format: backupFormat}
	if m.Functions, err = c.Functions(ctx); err != nil {
		return nil, err
	}
	if m.Players, err = Get(ctx, c, func(a *client.Admin) (client.Players, error) { return a.Players(ctx) }); err != nil {
		return nil, err
	}
	if err := archive.putJSON(manifestEntry, m); err != nil {
		return nil, err
	}
	saved := map[string]bool{}
	for _, d := range m.Functions {
		if saved[d.Code.Module] {
			continue
		}
		saved[d.Code.Module] = true
		module, err := Get(ctx, c, func(a *client.Admin) ([]byte, error) { return a.Module(ctx, d.Code.Module) })
		if err != nil {
			return nil, fmt.Errorf("fetch version %d of %s: %w", d.Version, d.Name, err)
		}
		if err := archive.put(modulesPrefix+d.Code.Module, module); err != nil {
			return nil, err
		}
	}
	return m.Functions, nil
}

// Restore puts a backup into the cluster, whatever its nodes. It checks the whole file before it changes anything.
// Unless overwrite is set, it refuses a cluster that has groups of the backup's functions.
func (c *Cluster) Restore(ctx context.Context, file io.ReadSeeker, overwrite bool) (Summary, error) {
	backup, err := readArchive(file, func(int, call.Group, []byte) error { return nil })
	if err != nil {
		return Summary{}, err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return Summary{}, err
	}
	if err := c.restoreCatalog(ctx, backup, overwrite); err != nil {
		return Summary{}, err
	}

	if err := c.restoreGroups(ctx, file, backup); err != nil {
		return Summary{}, fmt.Errorf("%w; the restore is unfinished, so run it again with --overwrite", err)
	}
	return backup.summary, nil
}

// restoreGroups lets no message go until every group is in, since an import would undo what a message had done.
func (c *Cluster) restoreGroups(ctx context.Context, file io.Reader, backup *contents) error {
	var held []call.Group
	imports, importing := errgroup.WithContext(ctx)
	imports.SetLimit(groupsAtOnce)
	_, err := readArchive(file, func(entry int, g call.Group, state []byte) error {
		if backup.groups[g] != entry {
			return nil
		}
		info, err := client.DescribeArchive(state)
		if err != nil {
			return fmt.Errorf("read %q: %w", g, err)
		}
		if info.Busy {
			held = append(held, g)
		}
		imports.Go(func() error {
			return c.doTo(importing, "import", g, func(a *client.Admin) error {
				if info.Busy {
					if err := a.Create(importing, g.Function, g.Name, info.Level); err != nil {
						return err
					}
					if err := a.HoldMessages(importing, g.Function, g.Name, call.MaxHold); err != nil {
						return err
					}
				}
				return a.Import(importing, g.Function, g.Name, state)
			})
		})
		return importing.Err()
	})
	for g, remains := range backup.deleted {
		imports.Go(func() error {
			return c.doTo(importing, "delete", g, func(a *client.Admin) error { return bury(importing, a, g, remains) })
		})
	}
	if err := cmp.Or(imports.Wait(), err); err != nil {
		return err
	}
	releases, releasing := errgroup.WithContext(ctx)
	releases.SetLimit(groupsAtOnce)
	for _, g := range held {
		releases.Go(func() error {
			return c.doTo(releasing, "release the messages of", g, func(a *client.Admin) error { return a.HoldMessages(releasing, g.Function, g.Name, 0) })
		})
	}
	return releases.Wait()
}

// bury restores a group as deleted. A new one of its name would be sent its letters again, and have its own taken for repeats.
func bury(ctx context.Context, a *client.Admin, g call.Group, remains []byte) error {
	if err := a.Import(ctx, g.Function, g.Name, remains); err != nil && client.CodeOf(err) != client.NotFound {
		return err
	}
	return a.Delete(ctx, g.Function, g.Name)
}

func (c *Cluster) doTo(ctx context.Context, verb string, g call.Group, request func(*client.Admin) error) error {
	if err := c.Do(ctx, request); err != nil {
		return fmt.Errorf("%s %q: %w", verb, g, err)
	}
	return nil
}

func (c *Cluster) restoreCatalog(ctx context.Context, backup *contents, overwrite bool) error {
	present, err := c.Functions(ctx)
	if err != nil {
		return err
	}
	var deploys []client.Deployment
	for _, f := range Latest(backup.Functions) {
		have := versionsOf(present, f.Name)
		if len(have) > 0 && !overwrite {
			err := c.Groups(ctx, f.Name, func(name string) error {
				return fmt.Errorf("the cluster already has groups, such as %q: restore into a fresh one, or give --overwrite", f.Name+"/"+name)
			})
			if err != nil {
				return err
			}
		}
		missing, err := missingVersions(have, versionsOf(backup.Functions, f.Name))
		if err != nil {
			return err
		}
		deploys = append(deploys, missing...)
	}
	for _, d := range deploys {
		if _, err := c.Deploy(ctx, d.Name, backup.modules[d.Code.Module], d.Code.Export); err != nil {
			return fmt.Errorf("deploy version %d of %s: %w", d.Version, d.Name, err)
		}
	}
	return c.Do(ctx, func(a *client.Admin) error { return a.SetPlayers(ctx, backup.Players) })
}

// Deploy makes a module's export a function's current version. Deploying the current code changes nothing.
func (c *Cluster) Deploy(ctx context.Context, name string, module []byte, export string) (client.Deployment, error) {
	return Get(ctx, c, func(a *client.Admin) (client.Deployment, error) { return a.Deploy(ctx, name, module, export) })
}

func versionsOf(all []client.Deployment, name string) []client.Deployment {
	return slices.DeleteFunc(slices.Clone(all), func(d client.Deployment) bool { return d.Name != name })
}

// missingVersions gives what to deploy so that a function runs the backup's code, under the same version
// numbers if it can. A function that migrates its state goes by those numbers, so for it nothing less will do.
func missingVersions(have, want []client.Deployment) ([]client.Deployment, error) {
	sameCode := func(a, b client.Deployment) bool { return a.Code == b.Code }
	if len(have) <= len(want) && slices.EqualFunc(have, want[:len(have)], sameCode) {
		return want[len(have):], nil
	}
	latest := want[len(want)-1:]
	if _, migrates := latest[0].Manifest.Methods[function.MigrateMethod]; migrates {
		return nil, fmt.Errorf("%s migrates its state by version, and this cluster has other versions of it than the backup: restore into a cluster without it", latest[0].Name)
	}
	return latest, nil
}
