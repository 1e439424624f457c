package operate

import (
	"context"
	"slices"

	"tagalong/client"
	"tagalong/internal/archives"
	"tagalong/internal/call"
)

// findRevived looks at the groups that earlier restores have revived. It notes those that came back since the backup saved them, and gives those that must end again.
//
// Such a group had ended by the backup, or was born and ended later: either way, it would be gone but for the revival.
// If it has no life span, or a saved message waits for it, it is just newer. The backup would otherwise have it as deleted.
func (r *restore) findRevived(ctx context.Context) (ended map[call.Group]bool, _ error) {
	functions, err := r.Functions(ctx)
	saved, ended := map[call.Group]bool{}, map[call.Group]bool{}
	for _, f := range Latest(functions) {
		if err == nil && r.hasFunction(f.Name) {
			err = r.eachListed(ctx, (*client.Admin).ListRevived, f.Name, func(name string) error {
				if g := (call.Group{Function: f.Name, Name: name}); r.backup.groups[g] != 0 {
					saved[g] = true
				} else {
					ended[g] = mayEnd(functions, g) && !r.backup.receivers[g]
				}
				return nil
			})
		}
	}
	if err != nil || len(saved) == 0 {
		return ended, err
	}
	return ended, r.noteRevived(ctx, saved)
}

// noteRevived notes each of the groups unless it proves to be in the generation that the backup saved.
func (r *restore) noteRevived(ctx context.Context, groups map[call.Group]bool) error {
	return r.look().batch(ctx, func(ctx context.Context, start func(call.Group, step)) error {
		return r.eachSaved(func(g call.Group, saved []byte) error {
			if groups[g] {
				start(g, func(ctx context.Context, _ *client.Admin, g call.Group) error {
					present, _, err := r.export(ctx, g, 0)
					if err != nil || !sameBirth(saved, present) {
						r.resultLock.Lock()
						defer r.resultLock.Unlock()
						r.revived[g] = true
					}
					return err
				})
			}
			return ctx.Err()
		})
	})
}

func sameBirth(one, other []byte) bool {
	a, badA := archives.Parse(one)
	b, badB := archives.Parse(other)
	return badA == nil && badB == nil && a.Born == b.Born
}

// endAgain empties each group first, since its messages and counts are those of another backup.
func (r *restore) endAgain(ctx context.Context, groups []call.Group) error {
	err := r.each(ctx, groups, func(ctx context.Context, a *client.Admin, g call.Group) error {
		if err := r.importNothing(ctx, a, g); err != nil {
			return err
		}
		return unlessGone(a.Delete(ctx, g.Function, g.Name))
	})
	r.result.EndedAgain = slices.DeleteFunc(groups, r.has)
	slices.SortFunc(r.result.EndedAgain, byName)
	return err
}
