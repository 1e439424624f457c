package client_test

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/client"
)

func TestRecoveryOnARealCluster(t *testing.T) {
	t.Parallel()
	c := up(t)
	c.story(t, "calls and watches outlast a change of address", addressChanges)
	c.story(t, "the third entry serves while a domain is cut off", domainIsCutOff)
	c.story(t, "a client goes on in a cluster that was restored", clusterIsRestored)
}

const addOne, countIt = `{"key":"k","n":1}`, `{"key":"k"}`

// watchCount keeps the last count that a watch has shown.
func (c *city) watchCount(p *client.Client, group string) *atomic.Int64 {
	shown := new(atomic.Int64)
	shown.Store(-1)
	var watching sync.WaitGroup
	c.Cleanup(watching.Wait)
	watching.Go(func() {
		for reply, err := range p.Watch(c.Context(), to(group, "count", countIt)) {
			if shown.Store(number(reply, "count")); err != nil && c.Context().Err() == nil {
				c.Errorf("the watch of %s ended: %v", group, err)
			}
		}
	})
	return shown
}

func addressChanges(c *city) {
	relays := []*relay{newRelay(c, c.Node("e1").URL), newRelay(c, c.Node("e2").URL)}
	options := client.Options{Entries: []client.Entry{{URL: relays[0].URL}, {URL: relays[1].URL}}}
	caller := c.clientWith(client.Config{}, options)
	shown := c.watchCount(c.clientWith(client.Config{}, options), "kv/roaming")
	add := to("kv/roaming", "add", addOne)
	add.Timeout = 20 * time.Second // a silent socket is given up in any case after 50
	for want := int64(1); want <= 3; want++ {
		began := time.Now()
		c.must(caller, add)
		called := time.Since(began)
		c.until("the watch shows the write", func() bool { return shown.Load() == want })
		c.Logf("the call took %v, and the watch %v", called, time.Since(began))
		for _, r := range relays {
			r.changeAddress()
		}
	}
}

func domainIsCutOff(c *city) {
	c.Create("r1", "kv/afar", "strict")
	c.Move("kv/afar", "r1")
	p, add := c.backend("e1", "e2", "e3"), to("kv/afar", "add", addOne)
	c.must(p, to("kv/near", "add", addOne))
	c.Fault("partition", "e1,e2")
	defer c.Fault("heal")
	c.must(p, add)
	c.until("the client has settled on the third entry", func() bool {
		c.must(p, add)
		return p.Entry() == "e3"
	})
	for range 10 {
		if reply := c.must(p, add); reply.Entry != "e3" {
			c.Errorf("answered by %s", reply.Entry)
		}
	}
}

func clusterIsRestored(c *city) {
	door := newRelay(c, c.Node("e1").URL)
	var token atomic.Value
	token.Store(c.Token)
	pool := client.NewPool(client.Config{TokenSource: func(context.Context) (string, error) { return token.Load().(string), nil }})
	c.Cleanup(pool.Close)
	p := pool.NewClient(client.Options{Entries: []client.Entry{{URL: door.URL}}})
	addTo := func(p *client.Client, groups []string, times int) {
		for _, group := range groups {
			for range times {
				c.must(p, to(group, "add", addOne))
			}
		}
	}
	var groups []string
	for _, level := range levels {
		groups = append(groups, "kv/restored-"+level)
		c.Create("e1", groups[len(groups)-1], level)
	}
	addTo(p, groups, 3)
	file := filepath.Join(c.TempDir(), "backup")
	c.Must("backup", file)
	groups = append(groups, "kv/born-since")
	addTo(p, groups, 20)
	var shown []*atomic.Int64
	await := func(counts ...int64) {
		for i, want := range counts {
			c.until(fmt.Sprint("the watch of ", groups[i], " shows ", want), func() bool { return shown[i].Load() == want })
		}
	}
	for _, group := range groups {
		shown = append(shown, c.watchCount(p, group))
	}
	await(23, 23, 23, 20)

	fresh := up(c.TB)
	fresh.Must("restore", file)
	token.Store(fresh.Token)
	door.leadTo(fresh.Node("e1").URL)
	await(3, 3, 3, 0)
	c.refused(p, to("kv/restored-causal", "add", addOne), client.SessionLost)
	addTo(p, groups, 2)
	await(5, 5, 5, 2)
}
