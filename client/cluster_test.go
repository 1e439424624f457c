package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/tools/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// A city is a cluster of real processes.
type city struct {
	testing.TB
	*localtest.Cluster
	admin *client.Admin
}

func up(t testing.TB) *city {
	cluster := localtest.Up(t, "")
	return &city{t, cluster, client.NewAdmin(cluster.Node("r1").URL, client.Config{Token: cluster.Token})}
}

func (c *city) story(t *testing.T, name string, tell func(*city)) {
	t.Run(name, func(t *testing.T) {
		c.AwaitReady(c.Names()...)
		tell(&city{t, c.For(t), c.admin})
	})
}

func (c *city) entries(names ...string) (list []client.Entry) {
	for _, name := range names {
		list = append(list, client.Entry{Name: name, URL: c.Node(name).URL})
	}
	return list
}

// logIn gives a player's Client, with sockets of its own.
func (c *city) logIn(player string, entries ...string) *client.Client {
	pool := client.NewPool(client.Config{TokenSource: func(ctx context.Context) (string, error) {
		token, err := c.admin.MintToken(ctx, player, time.Hour)
		return token.Token, err
	}})
	c.Cleanup(pool.Close)
	return pool.NewClient(client.Options{Entries: c.entries(entries...)})
}

func (c *city) backend(entries ...string) *client.Client {
	pool := client.NewPool(client.Config{Token: c.Token})
	c.Cleanup(pool.Close)
	return pool.NewClient(client.Options{Entries: c.entries(entries...)})
}

func to(group, method, argument string) client.Request {
	function, name, _ := strings.Cut(group, "/")
	return client.Request{Function: function, Group: name, Method: method, Argument: []byte(argument), Timeout: time.Minute}
}

func (c *city) must(p *client.Client, req client.Request) client.Reply {
	c.Helper()
	reply, err := p.Call(c.Context(), req)
	if err != nil {
		c.Fatalf("%s/%s %s: %v", req.Function, req.Group, req.Method, err)
	}
	return reply
}

func (c *city) refused(p *client.Client, req client.Request, want client.Code) {
	c.Helper()
	if reply, err := p.Call(c.Context(), req); client.CodeOf(err) != want {
		c.Errorf("%s/%s %s gave %s, %v; want %s", req.Function, req.Group, req.Method, reply.Result, err, want)
	}
}

func (c *city) until(what string, holds func() bool) {
	c.Helper()
	localtest.Eventually(c.TB, func() error {
		if !holds() {
			return fmt.Errorf("gave up waiting until %s", what)
		}
		return nil
	})
}

func number(reply client.Reply, field string) int64 {
	var fields map[string]int64
	_ = json.Unmarshal(reply.Result, &fields)
	return fields[field]
}

func TestOnARealCluster(t *testing.T) {
	t.Parallel()
	c := up(t)
	c.story(t, "players keep to their own", playersKeepToTheirOwn)
	c.story(t, "replies say where their time went", repliesSayWhereTheirTimeWent)
	c.story(t, "notices alone steer an idle player", noticesSteerAnIdlePlayer)
	c.story(t, "writes count once and are watched through outages", writesAndWatchesSurviveOutages)
	c.story(t, "concurrent calls leave one small token", concurrentCallsLeaveOneToken)
}

func playersKeepToTheirOwn(c *city) {
	alice, bob := c.logIn("alice", "e1", "e2"), c.logIn("bob", "e3", "e2")
	c.must(c.backend("r1"), to("inventory/alice", "grant", `{"item":"lantern","n":5}`))
	spend := to("inventory/alice", "spend", `{"item":"lantern","n":1}`)
	spend.ID = c.must(alice, spend).ID
	if again := c.must(alice, spend); number(again, "count") != 4 {
		c.Errorf("the repeat gave %s", again.Result)
	}
	c.refused(bob, spend, client.Forbidden)
	c.refused(bob, to("inventory/alice", "list", `{}`), client.Forbidden)
	c.refused(alice, to("inventory/alice", "grant", `{"item":"lantern","n":5}`), client.Forbidden)
	add := to("score/shared", "add", `{"n":1}`)
	add.ID = c.must(alice, add).ID
	c.refused(bob, add, client.Conflict)

	// Calls that fail create groups too, so they must be charged for them.
	if err := c.admin.SetPlayers(c.Context(), client.Players{GroupBurst: 3, GroupsPerHour: 0.001}); err != nil {
		c.Fatal(err)
	}
	c.until("e3 has the settings", func() bool {
		return localtest.Do(http.MethodGet, c.Node("e3").URL+"/v1/players", "", "Authorization", "Bearer "+c.Token).Int("group_burst") == 3
	})
	c.until("bob may create no more", func() bool {
		req := to(fmt.Sprint("score/new-", time.Now().UnixNano()), "add", `not JSON`)
		req.Once = true
		_, err := bob.Call(c.Context(), req)
		return client.CodeOf(err) == client.Overloaded
	})
	c.must(bob, to("score/shared", "get", `{}`))
	if err := c.admin.ReplacePlayers(c.Context(), client.Players{}); err != nil {
		c.Fatal(err)
	}
}

func noticesSteerAnIdlePlayer(c *city) {
	p := c.logIn("carol", "e1", "e2", "e3")
	c.must(p, to("inventory/carol", "list", `{}`))
	for _, outage := range [][2]string{{"pause", "resume"}, {"partition", "heal"}, {"kill", "start"}} {
		c.Fault(outage[0], "e1")
		c.until("the player has left after "+outage[0], func() bool { return p.Entry() != "e1" })
		c.must(p, to("inventory/carol", "list", `{}`))
		if outage[1] == "heal" {
			c.Fault("heal")
		} else {
			c.Fault(outage[1], "e1")
		}
		c.until("the player is back after "+outage[1], func() bool { return p.Entry() == "e1" })
	}
}

func writesAndWatchesSurviveOutages(c *city) {
	p, watcher := c.backend("e1", "e2", "e3"), c.backend("e1", "e2", "e3")
	ctx, stopWatching := context.WithCancel(c.Context())
	var writers, watchers sync.WaitGroup
	var stop atomic.Bool
	defer watchers.Wait()
	defer stopWatching()
	defer writers.Wait()
	defer stop.Store(true)
	var acknowledged, watched [3]atomic.Int64
	for i, level := range []string{"strict", "bounded", "causal"} {
		group := "kv/counted-" + level
		c.Create("e1", group, level)
		writers.Go(func() {
			for !stop.Load() {
				if _, err := p.Call(ctx, to(group, "add", `{"key":"k","n":1}`)); err != nil {
					c.Errorf("%s: %v", level, err)
					return
				}
				acknowledged[i].Add(1)
			}
		})
		watchers.Go(func() {
			for reply, err := range watcher.Watch(ctx, to(group, "count", `{"key":"k"}`)) {
				if count := number(reply, "count"); err != nil || count < watched[i].Swap(count) {
					c.Errorf("the %s watch went back to %d, or failed: %v", level, count, err)
				}
			}
		})
	}
	progress := func(when string) {
		for i := range watched {
			before := acknowledged[i].Load()
			c.until(fmt.Sprintf("watch %d sees new writes %s", i, when), func() bool { return c.Failed() || watched[i].Load() > before+3 })
		}
	}
	progress("at first")
	c.Move("kv/counted-strict", "e1")
	c.Fault("pause", "e1")
	progress("with the entry paused")
	c.Fault("resume", "e1")
	c.until("the entry is back", func() bool { return p.Entry() == "e1" })
	p.SetEntries(c.entries("e4", "e3")...)
	watcher.SetEntries(c.entries("e4", "e3")...)
	progress("in the next cell")
	c.Fault("kill", "e4")
	progress("with the entry killed")
	c.Fault("start", "e4")
	stop.Store(true)
	writers.Wait()
	for i := range watched {
		c.until(fmt.Sprintf("watch %d shows the %d writes", i, acknowledged[i].Load()), func() bool { return c.Failed() || watched[i].Load() == acknowledged[i].Load() })
	}
}

func concurrentCallsLeaveOneToken(c *city) {
	const count = 2000
	c.Create("r1", "kv/busy", "causal")
	c.Move("kv/busy", "e3") // tokens from the two sides of a move stay apart
	p := c.backend("e3")
	burst := func() (moved bool) {
		var calls sync.WaitGroup
		epochs := make([]uint64, count)
		for i := range count {
			calls.Add(1)
			p.Go(to("kv/busy", "add", `{"key":"k","n":1}`), func(reply client.Reply, err error) {
				if epochs[i] = reply.Epoch; err != nil {
					c.Error(err)
				}
				calls.Done()
			})
		}
		calls.Wait()
		return slices.Min(epochs) != slices.Max(epochs)
	}
	// Tokens from before and after a move stay apart, so the burst that counts is one that meets none.
	var bursts int64
	c.until("a burst stays in one epoch", func() bool {
		bursts++
		return !burst()
	})
	if token := p.Session("kv", "busy"); strings.Contains(token, ",") {
		c.Errorf("the session is %.100q", token)
	}
	elsewhere := c.backend("e1")
	elsewhere.AddSession("kv", "busy", p.Session("kv", "busy"))
	if got := number(c.must(elsewhere, to("kv/busy", "count", `{"key":"k"}`)), "count"); got != bursts*count {
		c.Errorf("another site shows %d of %d writes", got, bursts*count)
	}
}
