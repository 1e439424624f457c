package operate

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"tagalong/client"
	"tagalong/internal/archives"
	"tagalong/internal/call"
)

// A restore turns back no group that has been deleted since its backup, nor that group's counts. So it looks at both ends of each message.

// A Debt is a deleted group's messages to one receiver, which the backup doesn't have as delivered.
type Debt struct {
	From call.Group `json:"from"`
	To   call.Group `json:"to"`
}

// remains gives a deleted group's counts, and nil for any other.
func (r *restore) remains(ctx context.Context, g call.Group) (*archives.Archive, error) {
	_, err := Get(ctx, r.Cluster, func(a *client.Admin) (client.GroupInfo, error) { return a.Inspect(ctx, g.Function, g.Name) })
	if code := client.CodeOf(err); code == client.BadRequest || code == client.TooLarge { // a message may name what can't be a group
		return nil, nil
	} else if code != client.NotFound {
		return nil, err
	}
	state, deleted, err := r.export(ctx, g, 0)
	if err != nil || !deleted {
		return nil, err
	}
	return archives.Parse(state)
}

// remainsOf gives the counts of those of some groups that are deleted.
func (r *restore) remainsOf(ctx context.Context, groups []call.Group) (map[call.Group]*archives.Archive, error) {
	var lock sync.Mutex
	found := map[call.Group]*archives.Archive{}
	return found, r.each(ctx, groups, func(ctx context.Context, _ *client.Admin, g call.Group) error {
		remains, err := r.remains(ctx, g)
		if remains != nil {
			lock.Lock()
			defer lock.Unlock()
			found[g] = remains
		}
		return err
	})
}

// findDebts looks at the backup's groups that have been deleted since. The asker notes the failures.
func (r *restore) findDebts(ctx context.Context, asker *restore) (debts []Debt, _ error) {
	functions, err := r.Functions(ctx)
	deleted := slices.DeleteFunc(slices.Collect(maps.Keys(r.gone)), func(g call.Group) bool { return r.backup.groups[g] == 0 })
	for _, f := range Latest(functions) {
		if err == nil && r.hasFunction(f.Name) {
			err = r.eachListed(ctx, (*client.Admin).ListDeleted, f.Name, func(name string) error {
				if g := (call.Group{Function: f.Name, Name: name}); r.backup.groups[g] != 0 && !r.gone[g] {
					deleted = append(deleted, g)
				}
				return nil
			})
		}
	}
	if err != nil || len(deleted) == 0 {
		return nil, err
	}
	remains, err := asker.remainsOf(ctx, deleted)
	if err != nil {
		return nil, err
	}
	err = r.eachSaved(func(g call.Group, state []byte) error {
		if remains[g] == nil {
			return nil
		}
		saved, err := archives.Parse(state)
		if err != nil {
			return err
		}
		for _, to := range saved.Owes(remains[g]) {
			debts = append(debts, Debt{g, to})
		}
		return nil
	})
	slices.SortFunc(debts, func(a, b Debt) int { return cmp.Or(byName(a.From, b.From), byName(a.To, b.To)) })
	return debts, err
}

// goneReceivers gives the receipts of the deleted groups that the backup's messages wait for, unless it has them deleted with the same counts.
// All groups must be held, so that no more of them end.
func (r *restore) goneReceivers(ctx context.Context) (map[call.Group]archives.Receipts, error) {
	remains, err := r.remainsOf(ctx, slices.DeleteFunc(slices.Collect(maps.Keys(r.backup.receivers)), r.has))
	gone := map[call.Group]archives.Receipts{}
	for g, now := range remains {
		if then, unsaved := archives.Describe(r.backup.deleted[g]); unsaved != nil || !maps.Equal(then.Mail, now.Info().Mail) {
			gone[g] = now.Receipts()
		}
	}
	return gone, err
}
