package client_test

import (
	"time"

	"tagalong/client"
)

func repliesSayWhereTheirTimeWent(c *city) {
	for _, overHTTP := range []bool{false, true} {
		pool := client.NewPool(client.Config{Token: c.Token, HTTP: overHTTP})
		c.Cleanup(pool.Close)
		forwarded := 0
		for _, entry := range c.Names() {
			p, add := pool.NewClient(client.Options{Entries: c.entries(entry)}), to("kv/timed", "add", `{"key":"k","n":1}`)
			if unasked := c.must(p, add).Timing; !overHTTP && unasked != (client.Timing{}) {
				c.Errorf("a call that didn't ask got %+v", unasked)
			}
			add.Timed = true
			began := time.Now()
			reply := c.must(p, add)
			took, t := time.Since(began), reply.Timing
			if reply.Attempts > 1 || reply.Path != 0 || reply.Node == entry { // a repeat doesn't run
				continue
			}
			if forwarded++; min(t.Queue, t.Function, t.Commit, t.Forwarding) <= 0 || t.Total() > took {
				c.Errorf("a write from %s to %s took %v, and says %+v (over HTTP: %v)", entry, reply.Node, took, t, overHTTP)
			}
		}
		if forwarded == 0 {
			c.Errorf("no write was forwarded (over HTTP: %v)", overHTTP)
		}
	}
}
