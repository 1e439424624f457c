package operate

import (
	"cmp"
	"context"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

// everyOther stands, in a Failure, for whichever of a function's groups could not be listed.
const everyOther = "*"

// saveFunctions saves all their groups. A list that may lack one is made again only when all else is saved, so its nodes have that long to come back.
func (c *Cluster) saveFunctions(ctx context.Context, groups *cut, regionals int, functions []client.Deployment) error {
	var doubted []client.Deployment
	err := c.saveRound(ctx, groups, regionals, functions, func(ctx context.Context, list lister, f client.Deployment, save func(call.Group)) error {
		err := c.eachListed(ctx, list, f.Name, func(name string) error {
			save(call.Group{Function: f.Name, Name: name})
			return ctx.Err()
		})
		if !transient(err) {
			return err
		}
		if len(doubted) == 0 || doubted[len(doubted)-1].Name != f.Name {
			doubted = append(doubted, f)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return c.saveRound(ctx, groups, regionals, doubted, func(ctx context.Context, list lister, f client.Deployment, save func(call.Group)) error {
		return c.saveListed(ctx, list, f.Name, &groups.failures, save)
	})
}

func (c *Cluster) saveRound(ctx context.Context, groups *cut, regionals int, functions []client.Deployment, each func(context.Context, lister, client.Deployment, func(call.Group)) error) error {
	return groups.round(ctx, 0, func(ctx context.Context, save func(call.Group)) (err error) {
		job := groups.inBulk(ctx, save)
		job.pace = groups.pace
		living := c.newBatches(ctx, regionals, job)
		add := func(g call.Group) {
			if !groups.holds(g) {
				_ = living.add(client.BulkItem{Group: g}) // an error ends its context
			}
		}
		for _, f := range functions {
			// In this order, a group that is deleted meanwhile is in one list or the other.
			if err = each(living.ctx, (*client.Admin).List, f, add); err == nil {
				err = each(living.ctx, (*client.Admin).ListDeleted, f, save)
			}
			if err != nil {
				break
			}
		}
		return cmp.Or(living.finish(), err)
	})
}

// saveListed saves the groups of a function that a list gives. One that breaks off, or may lack a group, is made again,
// since outages are short as a rule. If none is whole, neither is the backup, and it takes what the rest of the directory has.
func (c *Cluster) saveListed(ctx context.Context, list lister, function string, failed *failures, save func(call.Group)) (err error) {
	const tries = 3
	seen := map[string]bool{}
	visit := func(name string) error {
		if !seen[name] {
			seen[name] = true
			save(call.Group{Function: function, Name: name})
		}
		return ctx.Err()
	}
	for range tries {
		if err = c.eachListed(ctx, list, function, visit); !transient(err) {
			return err
		}
	}
	_ = c.eachListed(ctx, partially(list), function, visit) // the function has failed in any case
	return failed.note(ctx, call.Group{Function: function, Name: everyOther}, err)
}

// partially has a list leave out the shards of the directory that don't answer.
func partially(list lister) lister {
	return func(a *client.Admin, ctx context.Context, function, cursor string) ([]string, string, error) {
		return list(a, ctx, function, cmp.Or(cursor, service.PartialList))
	}
}
