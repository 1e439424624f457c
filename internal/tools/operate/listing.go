package operate

import (
	"context"

	"tagalong/internal/call"
)

// everyOther stands, in a Failure, for whichever of a function's groups could not be listed.
const everyOther = "*"

// saveListed saves the groups of a function that a list gives. One that breaks off, or may lack a group, is made again,
// since outages are short as a rule. If none is whole, neither is the backup.
func (c *Cluster) saveListed(ctx context.Context, list lister, function string, failed *failures, save func(call.Group)) (err error) {
	const tries = 3
	seen := map[string]bool{}
	for range tries {
		err = c.eachListed(ctx, list, function, func(name string) error {
			if !seen[name] {
				seen[name] = true
				save(call.Group{Function: function, Name: name})
			}
			return ctx.Err()
		})
		if !transient(err) {
			return err
		}
	}
	return failed.note(ctx, call.Group{Function: function, Name: everyOther}, err)
}
