package check

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/service"
	"tagalong/internal/tools/history"
)

// fed holds a group's changes to each other, to its acknowledged writes and to its dumps.
// A change that never committed shows as a second one of its version, or as a state that the group never had.
func (g *group) fed(requests []*request) *Finding {
	if len(g.changes)+len(g.dumps) == 0 {
		return nil
	}
	firsts, found := g.firstChanges()
	if found != nil {
		return found
	}
	for _, r := range requests {
		if r.answer == nil || !r.writes() || r.answer.Code != "" || g.Level == call.Causal { // a site's answer doesn't have its commit's version
			continue
		}
		if i, exact := firsts.find(r.answer.Version); exact && !firsts[i].Gap && firsts[i].Method != r.answer.Method {
			return violation(Feed, fmt.Sprintf("the feed has %q at the version of this write", firsts[i].Method), r.answer)
		}
	}
	for _, dump := range g.dumps {
		if fault := firsts.differFrom(dump); fault != "" {
			return violation(Feed, fault)
		}
	}
	return nil
}

// changes are a group's, by version and with no repeats.
type changes []*history.Change

func (all changes) find(version uint64) (i int, exact bool) {
	return slices.BinarySearchFunc(all, version, func(c *history.Change, v uint64) int { return cmp.Compare(c.Version, v) })
}

func (g *group) firstChanges() (firsts changes, _ *Finding) {
	var last uint64
	for _, c := range g.changes {
		i, repeat := firsts.find(c.Version)
		switch {
		case repeat && !alike(firsts[i].Change, c.Change):
			return nil, violation(Feed, fmt.Sprintf("the feed has two different changes of version %d, by %q and by %q", c.Version, firsts[i].Method, c.Method))
		case repeat:
		case c.Version <= last:
			return nil, violation(Feed, fmt.Sprintf("the feed first has version %d after version %d", c.Version, last))
		case c.Version != last+1 && !c.Gap && c.Method != "$import" && (last != 0 || !g.beginsHigh(c)):
			return nil, violation(Feed, fmt.Sprintf("the feed goes from version %d to %d, and marks no gap", last, c.Version))
		default:
			firsts, last = append(firsts, c), c.Version
		}
	}
	return firsts, nil
}

// beginsHigh is true of a new group's first change in a cluster that has had a restore.
func (g *group) beginsHigh(c *history.Change) bool {
	return g.restored && c.Reset && len(c.Keys) == 0 && c.Version >= 1<<40
}

// alike allows for two owners that each begin a copy of one state.
func alike(a, b service.Change) bool {
	sameTime := a.Time.Equal(b.Time) || a.Method == "$copy"
	a.Time = b.Time
	return sameTime && reflect.DeepEqual(a, b)
}

func (all changes) differFrom(dump *history.Dump) (fault string) {
	if dump.Deleted {
		if len(all) == 0 || all[len(all)-1].Method != "$delete" {
			return "the feed doesn't end with the group's delete"
		}
		return ""
	}
	end, exact := all.find(dump.Version)
	switch {
	case dump.Version == 0, !exact && end < len(all) && all[end].Gap:
		return ""
	case !exact:
		return fmt.Sprintf("the feed lacks version %d, which the group has had", dump.Version)
	}
	keys, partial := all[:end+1].replay()
	for _, want := range dump.Keys {
		got, has := keys[want.Key]
		if sameEnd := got.Expires.Equal(want.Expires); (has || !partial) && (!sameEnd || !reflect.DeepEqual(got.Value, want.Value) || !reflect.DeepEqual(got.Count, want.Count)) {
			return fmt.Sprintf("at version %d, the feed's %q is not the group's", dump.Version, want.Key)
		}
		delete(keys, want.Key)
	}
	for _, name := range slices.Sorted(maps.Keys(keys)) {
		if end := keys[name].Expires; end.IsZero() || end.After(dump.Time) {
			return fmt.Sprintf("at version %d, the feed has %q and the group doesn't", dump.Version, name)
		}
	}
	return ""
}

// replay gives the keys that the changes leave, and whether a copy has yet to bring more.
func (all changes) replay() (keys map[service.Text]service.Key, partial bool) {
	keys = map[service.Text]service.Key{}
	for _, c := range all {
		if c.Reset {
			clear(keys)
		}
		if c.Reset || c.Method == "$copy" {
			partial = c.Partial
		}
		for _, k := range c.Keys {
			if keys[k.Key] = k; k.Deleted {
				delete(keys, k.Key)
			}
		}
	}
	return keys, partial
}
