package route

import (
	"tagalong/internal/node/state"
	"tagalong/internal/session"
)

// cache forgets the routes that have gone unused for a generation.
type cache struct {
	young, old map[state.Group]session.Route
	limit      int
}

func (c *cache) get(group state.Group) session.Route {
	route, ok := c.young[group]
	if !ok {
		if route, ok = c.old[group]; ok {
			c.set(group, route)
		}
	}
	return route
}

func (c *cache) put(group state.Group, route session.Route) {
	if c.get(group).Epoch <= route.Epoch {
		c.set(group, route)
	}
}

func (c *cache) set(group state.Group, route session.Route) {
	if c.young == nil || len(c.young) >= c.limit {
		c.young, c.old = map[state.Group]session.Route{}, c.young
	}
	c.young[group] = route
}

func (c *cache) forget(group state.Group) {
	delete(c.young, group)
	delete(c.old, group)
}
