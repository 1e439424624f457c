package e2e

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/tools/localtest"
)

func TestWatches(t *testing.T) {
	c, dir := up(t), scaffold(t, "stage")
	edit(t, dir, "testdata/stage.go", "", "")
	c.Must("deploy", dir)
	stories(t, c, story{"each of a crowd gets its own result", crowdGetsItsOwnResults}, story{"a watch shows a cut-off site's writes", watchAtACutOffSite})
}

// watchAt begins a watch, and gives a function that demands its next result.
func watchAt(t *testing.T, c *localtest.Cluster, entry, token string, read client.Request) func(want string) {
	pool := client.NewPool(client.Config{Token: token})
	ctx, cancel := context.WithTimeout(t.Context(), 4*localtest.Timeout)
	next, stop := iter.Pull2(pool.NewClient(client.Options{Entries: []client.Entry{{Name: entry, URL: c.Node(entry).URL}}}).Watch(ctx, read))
	t.Cleanup(func() { cancel(); stop(); pool.Close() })
	return func(want string) {
		t.Helper()
		if reply, err, _ := next(); string(reply.Result) != want {
			t.Fatalf("a watch of %s at %s got %s, %v; want %s", read.Group, entry, reply.Result, err, want)
		}
	}
}

func crowdGetsItsOwnResults(t *testing.T, c *localtest.Cluster) {
	admin := client.NewAdmin(c.Node("e1").URL, client.Config{Token: c.Token})
	defer admin.Close()
	for _, level := range levels {
		c.Create("r1", "stage/"+level, level)
		shows := map[string]func(string){}
		for i := range 12 {
			name := fmt.Sprint("player", i)
			token, err := admin.MintToken(t.Context(), name, time.Hour)
			if err != nil {
				t.Fatal(err)
			}
			shows[name] = watchAt(t, c, []string{"e1", "e2"}[i%2], token.Token, client.Request{Function: "stage", Group: level, Method: "show"})
		}
		for n := range 6 {
			for name, show := range shows {
				show(fmt.Sprintf(`"%d%s"`, n, name[:n%2*len(name)]))
			}
			c.MustCall("r1", "stage/"+level, "add", "")
		}
	}
}

func watchAtACutOffSite(t *testing.T, c *localtest.Cluster) {
	const group = "kv/cut-off"
	c.Create("r2", group, "causal")
	keepOnRegionals(t, c, group)
	awaitCopy(t, c, group, "e1")
	show := watchAt(t, c, "e1", c.Token, client.Request{Function: "kv", Group: "cut-off", Method: "get", Argument: []byte(getLocal)})
	show(`{"value":null}`)
	c.Fault("partition", "e1")
	for n := 1; n <= 3; n++ {
		if n == 3 {
			c.Fault("heal")
		}
		c.MustCall("e1", group, "put", fmt.Sprintf(`{"key":"local/k","value":"%d"}`, n), localtest.NewID()...)
		show(fmt.Sprintf(`{"value":"%d"}`, n))
	}
}
