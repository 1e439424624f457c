package conformance

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/tools/localtest"
)

// A city is a cluster of real processes, as one story sees it. Edges e1 and e2 share a domain; e3 and e4 have their own.
type city struct {
	testing.TB
	*localtest.Cluster
	adapter adapter
	admin   *client.Admin
}

var levels = []client.Level{client.Strict, client.Bounded, client.Causal}

func newCity(t testing.TB, a adapter) *city {
	cluster := localtest.Up(t, strings.Replace(localtest.SmallCity(), "d-e2", "d-e1", 1))
	return &city{t, cluster, a, client.NewAdmin(cluster.Node("r1").URL, client.Config{Token: cluster.Token})}
}

// tell runs a story, and then undoes its faults.
func (c *city) tell(name string, story func(*city)) {
	c.TB.(*testing.T).Run(name, func(t *testing.T) {
		c := &city{t, c.For(t), c.adapter, c.admin}
		c.Must("status", "--wait", timeout.String())
		defer c.mend()
		story(c)
	})
}

func (c *city) mend() {
	c.Fault("heal")
	for _, edge := range []string{"e1", "e2"} {
		if c.Run("fault", "start", edge).Code != 0 {
			c.Fault("resume", edge)
		}
	}
}

// attach gives a client with the admin token, whose entries are the named nodes. It reaches them through a radio, if one is given.
func (c *city) attach(r *radio, nodes ...string) *phone {
	c.Helper()
	p := c.adapter.start(c, c.Token)
	p.connect(c.Node("r1").URL).must()
	c.setEntries(p, r, nodes...)
	p.awaitEntry(nodes[0])
	return p
}

func (c *city) setEntries(p *phone, r *radio, nodes ...string) {
	c.Helper()
	fields := []string{"entries"}
	for _, name := range nodes {
		url := c.Node(name).URL
		if r != nil {
			url = r.to(url)
		}
		fields = append(fields, name+"="+url)
	}
	p.do(fields...)
}

func (c *city) tokenFor(player string, life time.Duration) (text string) {
	localtest.Eventually(c, func() error {
		token, err := c.admin.MintToken(c.Context(), player, life)
		text = token.Token
		return err
	})
	return text
}

// logIn gives a player's client, which finds its own entries.
func (c *city) logIn(player string) *phone {
	c.Helper()
	p := c.adapter.start(c, c.tokenFor(player, time.Hour))
	p.connect(c.Node("r1").URL).must()
	return p
}

// logInBriefly is logIn with tokens of a short life. The token source has a fresh one each second.
func (c *city) logInBriefly(player string, life time.Duration) *phone {
	c.Helper()
	p := c.adapter.start(c, c.tokenFor(player, life))
	var renewing sync.WaitGroup
	renewing.Go(func() {
		for ; c.Context().Err() == nil; time.Sleep(time.Second) {
			if token, err := c.admin.MintToken(c.Context(), player, life); err == nil {
				p.setToken(token.Token)
			}
		}
	})
	c.Cleanup(renewing.Wait)
	p.connect(c.Node("r1").URL).must()
	return p
}

// moveTo takes a player to where a node stands.
func (c *city) moveTo(p *phone, node string) {
	c.Helper()
	var members []client.Member
	localtest.Eventually(c, func() (err error) {
		members, err = c.admin.Members(c.Context())
		return err
	})
	at := members[slices.IndexFunc(members, func(m client.Member) bool { return m.Name == node })]
	p.do("move", fmt.Sprint(at.Lat), fmt.Sprint(at.Lon))
	p.awaitEntry(node)
}

// kv makes a new group of the sample of that name. A cut-off site takes puts of its keys that begin with "local/".
func (c *city) kv(level client.Level) group {
	g := group{"kv", rand.Text()}
	localtest.Eventually(c, func() error { return c.admin.Create(c.Context(), g[0], g[1], level) })
	return g
}

func (c *city) ownerOf(g group) string {
	info, _ := c.admin.Inspect(c.Context(), g[0], g[1]) // stories ask again
	return info.Owner
}

// Arguments and results of kv.
const (
	key = `{"key":"k"}`
	one = `{"key":"k","n":1}`
)

func count(n int) string { return fmt.Sprintf(`{"count":%d}`, n) }

func putting(v any) string { return fmt.Sprintf(`{"key":"k","value":"%v"}`, v) }

func value(v any) string { return fmt.Sprintf(`{"value":"%v"}`, v) }
