package operate

import (
	"context"
	"errors"
	"fmt"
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
	errSpared     = errors.New("messages link it to the backup's groups, but an earlier restore had kept its function: give --linked keep or --linked empty")
	errUnproven   = errors.New("it has had messages to or from the backup's groups or those linked to them, but the counts don't show whether any has run: give --linked keep or --linked empty")
)

// Linked is the operator's word on the groups of other functions that messages link to the backup's.
// Without it, they are emptied only if no earlier restore has spared their function.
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

// askAboutLinked refuses a restore that would have to empty groups of a spared function, or else undo their messages.
func (r *restore) askAboutLinked(ctx context.Context) error {
	if !r.Overwrite || r.Linked != "" || r.onlyHoldsAreLeft() || !slices.ContainsFunc(r.progress.Spared, r.spared) {
		return nil
	}
	groups, err := r.allGroups(ctx)
	if err != nil {
		return err
	}
	look := r.look()
	links, err := look.readLinks(ctx, groups)
	if err != nil {
		return err
	}
	rings, _ := links.trace(look.has)
	linked := map[call.Group]bool{}
	for _, g := range slices.Concat(rings...) {
		linked[g] = r.needsWord(g)
	}
	if groups = slices.DeleteFunc(groups, func(g call.Group) bool { return !linked[g] }); len(groups) == 0 {
		return nil
	}
	return fmt.Errorf("messages have linked %d groups, such as %q, to this backup's since a restore kept their functions, and the backup doesn't hold them, so nothing was changed. "+
		"Give --linked keep to leave them as they are, though each side then keeps or loses by itself what messages between them have moved, or --linked empty to empty them", len(groups), groups[0])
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
	turnedBack := map[string]bool{}
	if r.Linked == KeepLinked {
		r.result.Kept = len(others)
	} else if len(others) > 0 {
		if err := r.emptyLinked(ctx, others, turnedBack); err != nil {
			return err
		}
	}
	if err := r.spareAllBut(ctx, turnedBack); err != nil {
		return err
	}
	if err := r.endAgain(ctx, over); err != nil {
		return err
	}
	return r.empty(ctx, newer)
}

// emptyLinked empties those groups of other functions that a chain of messages links to the backup's.
// An emptied group has no counts, so the farthest go first, and a restore that is run again still finds the chain.
func (r *restore) emptyLinked(ctx context.Context, others []call.Group, turnedBack map[string]bool) error {
	links, err := r.readLinks(ctx, slices.Collect(maps.Keys(r.held)))
	if err != nil {
		return err
	}
	rings, inDoubt := links.trace(r.has)
	for _, g := range inDoubt {
		if r.held[g] && len(links.unproven[g]) > 0 {
			r.add(g, errUnproven)
		} else if r.held[g] {
			r.add(g, errInDoubt)
		}
	}
	linked, left := map[call.Group]bool{}, map[call.Group]bool{}
	for _, ring := range slices.Backward(rings) {
		var due, needed []call.Group
		for _, g := range ring {
			linked[g], turnedBack[g.Function] = true, true
			if r.held[g] && r.needsWord(g) { // since askAboutLinked looked
				r.add(g, errSpared)
			}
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
	r.noteUnemptied(slices.DeleteFunc(slices.Concat(rings...), func(g call.Group) bool { return !r.has(g) || r.needsWord(g) }))
	unlinked := slices.DeleteFunc(others, func(g call.Group) bool { return linked[g] })
	for _, g := range unlinked {
		delete(turnedBack, g.Function)
	}
	r.result.Kept = len(slices.DeleteFunc(unlinked, r.has))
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
