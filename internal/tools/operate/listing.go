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
	partial := func(a *client.Admin, ctx context.Context, function, cursor string) ([]string, string, error) {
		return list(a, ctx, function, cmp.Or(cursor, service.PartialList))
	}
	_ = c.eachListed(ctx, partial, function, visit) // the function has failed in any case
	return failed.note(ctx, call.Group{Function: function, Name: everyOther}, err)
}
