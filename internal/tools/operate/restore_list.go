package operate

import (
	"context"
	"maps"
	"slices"
	"strings"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

// living gives the groups of a function. Some edges are always out, so a list that may lack their newborn groups will do, and the result says so.
func (r *restore) living(ctx context.Context, function string) (groups []call.Group, _ error) {
	err := r.Groups(ctx, function, func(name string) error {
		groups = append(groups, call.Group{Function: function, Name: name})
		return nil
	})
	if delete(r.unlisted, function); mayLackNewborn(err) {
		r.unlisted[function], err = err.Error(), nil
	}
	return groups, err
}

func mayLackNewborn(err error) bool {
	return err != nil && strings.Contains(err.Error(), service.ListMayLack)
}

func (r *restore) allGroups(ctx context.Context) (all []call.Group, _ error) {
	functions, err := r.Functions(ctx)
	if err != nil {
		return nil, err
	}
	for _, f := range Latest(functions) {
		groups, err := r.living(ctx, f.Name)
		if err != nil {
			return nil, err
		}
		all = append(all, groups...)
	}
	return all, nil
}

// unlistedFunctions names those whose last list may have lacked a group.
func (r *restore) unlistedFunctions() (all []Failure) {
	for _, name := range slices.Sorted(maps.Keys(r.unlisted)) {
		all = append(all, Failure{call.Group{Function: name, Name: everyOther}, r.unlisted[name]})
	}
	return all
}

// groupsInReach is allGroups for giving up, which must need only the root. Once a part of the directory has been silent,
// it takes what the rest has, and names each function as failed.
func (r *restore) groupsInReach(ctx context.Context) (all []call.Group, _ error) {
	functions, err := r.Functions(ctx)
	if err != nil {
		return nil, err
	}
	var silent error
	for _, f := range Latest(functions) {
		var groups []call.Group
		if silent == nil {
			groups, silent = r.living(ctx, f.Name)
		}
		if silent != nil {
			r.add(call.Group{Function: f.Name, Name: everyOther}, silent)
			groups = nil
			_ = r.eachListed(ctx, partially((*client.Admin).List), f.Name, func(name string) error { // the function has failed in any case
				groups = append(groups, call.Group{Function: f.Name, Name: name})
				return nil
			})
		}
		all = append(all, groups...)
	}
	return all, ctx.Err()
}
