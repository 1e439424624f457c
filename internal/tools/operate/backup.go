package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
)

const deletionTime = 30 * time.Second

var errBesideRestore = errors.New("a restore ran meanwhile, is unfinished or failed for some groups, so some groups may be saved as it found them and others as it left them")

// Summary describes a backup. Each group is in it as it stood at some moment from Began to Ended,
// and all agree on the messages between them.
type Summary struct {
	Began     time.Time `json:"began"`
	Ended     time.Time `json:"ended"`
	Functions int       `json:"functions"`
	Groups    int64     `json:"groups"`
	Bytes     int64     `json:"bytes"` // of groups, before compression
	Failed    []Failure `json:"failed,omitempty"`

	// Rescued says that the groups are from stopped nodes' stores, and so from before Began.
	Rescued bool `json:"rescued,omitempty"`

	LostModules []LostModule `json:"lost_modules,omitempty"`
}

// A LostModule is code that a backup could not read.
type LostModule struct {
	Module string `json:"module"`
	Cause  string `json:"cause"`
}

// Partial reports whether the backup lacks anything.
func (s *Summary) Partial() bool { return len(s.Failed)+len(s.LostModules) > 0 }

// Backup writes every function and group while calls go on. The summary names any group that it could not save.
func (c *Cluster) Backup(ctx context.Context, w io.Writer) (Summary, error) {
	summary := Summary{Began: time.Now()}
	archive, err := newArchiveWriter(w)
	if err != nil {
		return summary, err
	}
	restore, err := c.restoreProgress(ctx)
	if err != nil {
		return summary, err
	}
	functions, err := c.backUpCatalog(ctx, archive, &summary)
	if err != nil {
		return summary, err
	}

	endKeeping, err := c.keepCounts(ctx)
	if err != nil {
		return summary, err
	}
	defer func() { _ = endKeeping() }()

	regionals, err := c.countRegionals(ctx)
	if err != nil {
		return summary, err
	}
	summary.Functions = len(Latest(functions))
	groups := &cut{export: c.export, archive: archive, failures: failures{cluster: c}, saved: map[call.Group]*saved{}, summary: &summary}
	groups.pace = c.paceBesideCalls(ctx)
	if err := c.saveFunctions(ctx, groups, regionals, Latest(functions)); err != nil {
		return summary, err
	}
	if err := groups.settle(ctx); err != nil {
		return summary, err
	}
	if err := groups.noteLacks(ctx); err != nil {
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
	if now, err := c.restoreProgress(ctx); err != nil {
		return summary, err
	} else if leavesAMix(restore) || now.Barrier != restore.Barrier {
		for _, f := range Latest(functions) {
			groups.add(call.Group{Function: f.Name, Name: everyOther}, errBesideRestore)
		}
	}
	if err := endKeeping(); err != nil {
		return summary, err
	}
	summary.Ended, summary.Failed = time.Now(), groups.list()
	return summary, errors.Join(archive.putJSON(summaryEntry, summary), archive.close())
}

// export gives a group's archive, or its remains if it is deleted, or nil if there never was such a group.
func (c *Cluster) export(ctx context.Context, g call.Group, hold time.Duration) (state []byte, deleted bool, err error) {
	for began := time.Now(); ; {
		state, err = c.fetchArchive(ctx, func(a *client.Admin) ([]byte, error) {
			if hold > 0 { // in bulk, which shortens no operator's hold
				if _, err := a.BulkHold(ctx, []client.BulkItem{{Group: g}}, hold); err != nil {
					return nil, err
				}
			}
			return a.ExportPartial(ctx, g.Function, g.Name)
		})
		if client.CodeOf(err) != client.NotFound {
			return state, false, err
		}
		ended := strings.HasSuffix(err.Error(), " was deleted")
		state, err = c.fetchArchive(ctx, func(a *client.Admin) ([]byte, error) { return a.Remains(ctx, g.Function, g.Name) })
		code := client.CodeOf(err)
		if code == client.NotFound && !ended {
			return nil, false, nil
		}
		// Either code says that the group was born just now, or that the directory has yet to hear of its end.
		if code != client.Conflict && code != client.NotFound || time.Since(began) > deletionTime || !pause(ctx) {
			return state, ended || err == nil, err
		}
	}
}

// fetchArchive waits for room for as long as other archives come, since a small node serves only a few at once.
func (c *Cluster) fetchArchive(ctx context.Context, request func(*client.Admin) ([]byte, error)) (state []byte, err error) {
	for {
		before := c.fetched.Load()
		err = whenThereIsRoom(ctx, func() (err error) {
			state, err = Get(ctx, c, request)
			return err
		})
		if err == nil {
			c.fetched.Add(1)
		}
		if client.CodeOf(err) != client.Overloaded || c.fetched.Load() == before || ctx.Err() != nil {
			return state, err
		}
	}
}

func (c *Cluster) backUpCatalog(ctx context.Context, archive *archiveWriter, summary *Summary) (_ []client.Deployment, err error) {
	m := manifest{Format: backupFormat}
	if m.Functions, err = c.Functions(ctx); err != nil {
		return nil, err
	}
	if m.Players, err = Get(ctx, c, func(a *client.Admin) (client.Players, error) { return a.Players(ctx) }); err != nil {
		return nil, err
	}
	if m.switches, _, err = c.readSwitches(ctx); err != nil {
		return nil, err
	}
	err = archive.putCatalog(m, func(hash string) ([]byte, error) {
		return Get(ctx, c, func(a *client.Admin) ([]byte, error) { return a.Module(ctx, hash) })
	}, summary)
	return m.Functions, cmp.Or(err, ctx.Err())
}

// putCatalog goes on without a module that it can't read, since the players' groups can't be built again.
func (w *archiveWriter) putCatalog(m manifest, fetch func(hash string) ([]byte, error), summary *Summary) error {
	if err := w.putJSON(manifestEntry, m); err != nil {
		return err
	}
	saved := map[string]bool{}
	for _, d := range m.Functions {
		if saved[d.Code.Module] {
			continue
		}
		saved[d.Code.Module] = true
		module, err := fetch(d.Code.Module)
		if err != nil {
			summary.LostModules = append(summary.LostModules, LostModule{d.Code.Module, fmt.Sprintf("fetch version %d of %s: %v", d.Version, d.Name, err)})
		} else if err := w.put(modulesPrefix+d.Code.Module, module); err != nil {
			return err
		}
	}
	return nil
}
