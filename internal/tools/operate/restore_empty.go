package operate

import (
	"context"
	"errors"
	"maps"
	"slices"

	"tagalong/client"
	"tagalong/internal/archives"
	"tagalong/internal/call"
)

// Why a group is left as it is.
var (
	errUnlisted   = beyondMending{errors.New("the backup could not list all of this function's groups, so this one may be older than it")}
	errUndeployed = beyondMending{errors.New("its function could not be turned back")} // the function's own failure may be mendable
	errInDoubt    = beyondMending{errors.New("messages may link it to the backup's groups, but the counts that would show it are forgotten, or lead to a group that failed: check what it holds")}
	errLastTrace  = errors.New("its message counts lead to a group that is yet to be emptied")
)

// Linked is the operator's word on the groups of other functions that messages link to the backup's.
// Without it, a restore that finds any is refused.
type Linked string

// The answers.
const (
	KeepLinked  Linked = "keep"
	EmptyLinked Linked = "empty"
)

// ours reports whether the backup has a group's function.
func (r *restore) ours(g call.Group) bool { return r.hasFunction(g.Function) }

func (r *restore) hasFunction(name string) bool {
	return slices.ContainsFunc(r.backup.Functions, func(d client.Deployment) bool { return d.Name == name })
}

// emptyNewer empties the groups that are known to be newer than the backup, or to hold what it gives back. Deleting them would end their names too.
// Those that had ended, and live only by an earlier restore, end again.
func (r *restore) emptyNewer(ctx context.Context, ended map[call.Group]bool) error {
	var newer, over, others []call.Group
	for g := range r.held {
		switch {
		case !r.ours(g):
			others = append(others, g)
		case r.undeployed[g.Function] != nil:
			r.add(g, errUndeployed)
		case r.backup.groups[g] != 0, r.backup.deleted[g] != nil, r.has(g):
		case r.has(call.Group{Function: g.Function, Name: everyOther}):
			r.add(g, errUnlisted)
		case ended[g]:
			over = append(over, g)
		default:
			newer = append(newer, g)
		}
	}
	if r.Linked != EmptyLinked {
		r.result.Kept = len(slices.DeleteFunc(others, r.has))
	} else if len(others) > 0 {
		if err := r.emptyLinked(ctx, others); err != nil {
			return err
		}
	}
	if err := r.endAgain(ctx, over); err != nil {
		return err
	}
	return r.empty(ctx, newer)
}

// emptyLinked empties those groups of other functions that a chain of messages links to the backup's.
// An emptied group has no counts, so the farthest go first, and a restore that is run again still finds the chain.
func (r *restore) emptyLinked(ctx context.Context, others []call.Group) error {
	links, err := r.readLinks(ctx, slices.Collect(maps.Keys(r.held)))
	if err != nil {
		return err
	}
	rings, inDoubt := links.trace(r.has)
	for _, g := range inDoubt {
		if r.held[g] {
			r.add(g, errInDoubt)
		}
	}
	linked, left := map[call.Group]bool{}, map[call.Group]bool{}
	for _, ring := range slices.Backward(rings) {
		var due, needed []call.Group
		for _, g := range ring {
			linked[g] = true
			if slices.ContainsFunc(links.peers[g], func(farther call.Group) bool { return left[farther] }) {
				needed = append(needed, g)
			} else if r.held[g] && !r.has(g) {
				due = append(due, g)
			}
		}
		if err := r.empty(ctx, due); err != nil {
			return err
		}
		for _, g := range needed {
			if left[g] = true; r.held[g] {
				r.add(g, errLastTrace)
			}
		}
		for _, g := range ring {
			left[g] = left[g] || r.has(g)
		}
	}
	for g := range links.forgotten {
		r.dropsTraces = r.dropsTraces || left[g] || r.has(g) || slices.Contains(inDoubt, g)
	}
	r.result.Kept = len(slices.DeleteFunc(others, func(g call.Group) bool { return linked[g] || r.has(g) }))
	return nil
}

func (r *restore) empty(ctx context.Context, groups []call.Group) error {
	for _, g := range groups {
		r.emptied[g] = true
	}
	err := r.each(ctx, groups, r.importNothing)
	r.result.Emptied += len(slices.DeleteFunc(groups, r.has))
	return err
}

func (r *restore) importNothing(ctx context.Context, a *client.Admin, g call.Group) error {
	info, err := a.Inspect(ctx, g.Function, g.Name)
	if err == nil {
		err = a.Import(ctx, g.Function, g.Name, r.exact(g, &archives.Archive{Level: info.Consistency}).Bytes())
	}
	return unlessGone(err)
}
