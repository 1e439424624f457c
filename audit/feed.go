package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"
)

type storedKey struct {
	Key, Value string
	Count      int64
	Expires    time.Time
	Deleted    bool
}

// A change is one of a feed's, or a dump.
type change struct {
	Group, Method, Caller string
	Version               uint64
	Keys                  []storedKey
	Gap, Reset            bool
}

// A feed has each group's changes, without the repeats.
type feed map[string][]change

func (f feed) last(group string) uint64 {
	if changes := f[group]; len(changes) > 0 {
		return changes[len(changes)-1].Version
	}
	return 0
}

// add allows no gap: the ledgers have always had feeds, and never much to report.
func (f feed) add(c change) error {
	last := f.last(c.Group)
	if c.Version <= last {
		if !slices.ContainsFunc(f[c.Group], func(first change) bool { return first.Version == c.Version && reflect.DeepEqual(first, c) }) {
			return fmt.Errorf("after version %d comes %+v, which is no repeat", last, c)
		}
		return nil
	}
	if f[c.Group] = append(f[c.Group], c); c.Gap || c.Version > last+1 && c.Method != "$import" {
		return fmt.Errorf("%s has a gap between versions %d and %d", c.Group, last, c.Version)
	}
	return nil
}

// matches replays a group's changes up to a dump, which lacks the keys that had ended when it was made.
func (f feed) matches(group string, dump change, made time.Time) error {
	if f.last(group) < dump.Version {
		return fmt.Errorf("it has version %d of %d", f.last(group), dump.Version)
	}
	keys := map[string]storedKey{}
	for _, c := range f[group] {
		if c.Version > dump.Version {
			break
		}
		if c.Reset {
			clear(keys)
		}
		for _, k := range c.Keys {
			keys[k.Key] = k
		}
	}
	for _, k := range dump.Keys {
		if keys[k.Key] != k {
			return fmt.Errorf("at version %d it has %+v, and the group %+v", dump.Version, keys[k.Key], k)
		}
		delete(keys, k.Key)
	}
	if maps.DeleteFunc(keys, func(_ string, k storedKey) bool { return k.Deleted || !k.Expires.IsZero() && k.Expires.Before(made) }); len(keys) > 0 {
		return fmt.Errorf("at version %d the group lacks %+v", dump.Version, keys)
	}
	return nil
}

// A follower reads one function's feed, each page at another entry.
type follower struct {
	*client
	from             *cluster
	function, cursor string
	feed             feed
	read             int // changes, with the repeats
}

func (r *run) newFollowers(c *cluster) (followers []*follower) {
	for _, function := range ledgers {
		followers = append(followers, &follower{client: r.newClient(r.everyone[0]), from: c, function: function, feed: feed{}})
	}
	return followers
}

func (f *follower) work() {
	for ; !f.over.Load(); time.Sleep(200 * time.Millisecond) {
		f.readOn()
	}
}

func (f *follower) readOn() {
	for more := true; more; {
		got := f.from.send(5*time.Second, pick(f.random, f.everyone), "GET", "/v1/functions/"+f.function+"/changes?cursor="+f.cursor, "")
		if got.status != 200 {
			f.try(validRequest, got.status/100 != 4 || got.status == 429, "the feed of %s: %v", f.function, got)
			return
		}
		var page struct {
			Changes   []change
			Cursor    string
			More, Gap bool
		}
		err := json.Unmarshal([]byte(got.body), &page)
		for _, c := range page.Changes {
			err = errors.Join(err, f.feed.add(c))
		}
		f.try(fed, err == nil && !page.Gap, "a page of %s, with gap=%v: %v", f.function, page.Gap, err)
		f.cursor, f.read, more = page.Cursor, f.read+len(page.Changes), page.More
	}
}

// compare holds the feed to a dump of each group.
func (f *follower) compare(when string) {
	for _, group := range []string{"0", "1", "dormant", "idle", "go", "typescript"} {
		var dump change
		name := f.function + "/" + group
		f.eventually(answers, 30*time.Second, when+", dumping "+name, func() error {
			text, err := f.from.command("dump", name)
			return errors.Join(err, json.Unmarshal([]byte(text), &dump))
		})
		made := time.Now()
		within(30*time.Second, func() bool { // the dump has found the group an owner
			f.readOn()
			return f.feed.last(group) >= dump.Version
		})
		err := f.feed.matches(group, dump, made)
		f.try(fed, err == nil, "%s, the feed of %s: %v", when, name, err)
	}
}
