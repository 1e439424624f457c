package route

import (
	"tagalong/internal/member"
	"tagalong/internal/node/state"
	"tagalong/internal/session"
)

// learnt is a route, and the owner that the table of owners named when it was learnt. Any other that the table names is news.
type learnt struct {
	session.Route
	seen member.ID
}

// cache forgets the routes that have gone unused for a generation.
type cache struct {
	young, old map[state.Group]learnt
	limit      int
}

func (c *cache) get(group state.Group) learnt {
	route, ok := c.young[group]
	if !ok {
		if route, ok = c.old[group]; ok {
			c.set(group, route)
		}
	}
	return route
}

func (c *cache) put(group state.Group, route learnt) {
	if c.get(group).Epoch <= route.Epoch {
		c.set(group, route)
	}
}

func (c *cache) set(group state.Group, route learnt) {
	if c.young == nil || len(c.young) >= c.limit {
		c.young, c.old = map[state.Group]learnt{}, c.young
	}
	c.young[group] = route
}

func (c *cache) forget(group state.Group) {
	delete(c.young, group)
	delete(c.old, group)
}
