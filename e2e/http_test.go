package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestHTTP(t *testing.T) {
	stories(t, up(t),
		story{"samples", samples}, story{"default levels", defaultLevels}, story{"kv at each level", kvAtEachLevel},
		story{"tokens", tokens}, story{"names", names}, story{"reply headers", replyHeaders}, story{"request IDs", requestIDs},
		story{"errors", callErrors}, story{"groups", groups}, story{"limits", limits}, story{"causal merges", causalMerges},
	)
}

type step struct{ method, argument, want string }

// play makes one client's calls, each through the next node. Only a bounded group's reads may lag.
func play(t *testing.T, c *localtest.Cluster, group, level string, steps ...step) {
	t.Helper()
	var last localtest.Response
	for i, s := range steps {
		localtest.Eventually(t, func() error {
			last = c.MustCall(c.Nodes[i%len(c.Nodes)].Name, group, s.method, s.argument, last.Session()...)
			err := sameJSON(last.Body, s.want)
			if err != nil && (level != "bounded" || last.Header.Get("Tagalong-Saved") != "") {
				t.Fatalf("%s %s %s: %v", group, s.method, s.argument, err)
			}
			return err
		})
	}
}

func samples(t *testing.T, c *localtest.Cluster) {
	play(t, c, "inventory/alice", "strict",
		step{"list", `{}`, `{"items":{}}`},
		step{"grant", `{"item":"lantern","n":5}`, `{"count":5}`},
		step{"spend", `{"item":"lantern","n":2}`, `{"count":3}`},
		step{"list", ``, `{"items":{"lantern":3}}`})
	wantRefusal(t, c.Insist("e1", "inventory/alice", "spend", `{"item":"lantern","n":4}`), 422, "function_error")

	play(t, c, "score/red", "bounded",
		step{"get", `{}`, `{"total":0}`},
		step{"add", `{"n":7}`, `{"total":7}`},
		step{"add", `{"n":-2}`, `{"total":5}`},
		step{"get", `{}`, `{"total":5}`})

	play(t, c, "presence/square", "causal",
		step{"nearby", `{"limit":10}`, `{"players":[]}`},
		step{"update", `{"player":"ann","lat":52.5,"lon":13.25}`, `{}`},
		step{"update", `{"player":"bob","lat":1.5,"lon":2.5}`, `{}`},
		step{"leave", `{"player":"bob"}`, `{}`},
		step{"nearby", `{"limit":10}`, `{"players":[{"player":"ann","lat":52.5,"lon":13.25}]}`})
}

func defaultLevels(t *testing.T, c *localtest.Cluster) {
	for _, test := range [][3]string{{"inventory", "list", "strict"}, {"score", "get", "bounded"}, {"presence", "nearby", "causal"}, {"kv", "dump", "strict"}} {
		c.MustCall("e1", test[0]+"/default", test[1], `{}`)
		if got := c.Inspect("r2", test[0]+"/default").Consistency; got != test[2] {
			t.Errorf("%s is %s, want %s", test[0], got, test[2])
		}
	}
}

func kvAtEachLevel(t *testing.T, c *localtest.Cluster) {
	for _, level := range levels {
		group := "kv/methods-" + level
		c.Create("e1", group, level)
		play(t, c, group, level,
			step{"get", `{"key":"a"}`, `{"value":null}`},
			step{"count", `{"key":"a"}`, `{"count":0}`},
			step{"cas", `{"key":"a","old":null,"new":"1"}`, `{"swapped":true}`},
			step{"cas", `{"key":"a","old":null,"new":"2"}`, `{"swapped":false}`},
			step{"cas", `{"key":"a","old":"1","new":"<é>"}`, `{"swapped":true}`},
			step{"put", `{"key":"b","value":""}`, `{}`},
			step{"get", `{"key":"b"}`, `{"value":""}`},
			step{"delete", `{"key":"b"}`, `{}`},
			step{"add", `{"key":"a","n":9223372036854775807}`, `{"count":9223372036854775807}`},
			step{"dump", `{}`, `{"values":{"a":"<é>"},"counts":{"a":9223372036854775807}}`})
		wantRefusal(t, c.Insist("r2", group, "add", `{"key":"a","n":1}`), 422, "function_error")
	}
}

func tokens(t *testing.T, c *localtest.Cluster) {
	for _, credentials := range []string{"", "Bearer wrong", "Basic " + c.Token} {
		wantRefusal(t, c.Call("e1", "kv/secret", "dump", `{}`, "Authorization", credentials), 401, "unauthenticated")
		wantRefusal(t, c.Do("e1", "GET", "/v1/groups/kv/secret", "", "Authorization", credentials), 401, "unauthenticated")
		wantRefusal(t, c.Do("e1", "GET", "/metrics", "", "Authorization", credentials), 401, "unauthenticated")
	}
	for _, node := range c.Names() {
		if r := c.Do(node, "GET", "/healthz", "", "Authorization", ""); r.Status != 200 {
			t.Errorf("healthz at %s: %v", node, r)
		}
	}
	if r := c.Do("e1", "GET", "/metrics", ""); r.Status != 200 || !strings.Contains(r.Body, "# TYPE tagalong_") {
		t.Errorf("metrics: %v", r)
	}
}

func names(t *testing.T, c *localtest.Cluster) {
	all := []string{"Case", "case", "a/b", "a%2Fb", "a b+c", "灯籠🏮", "?#&", "move", "a/../b", `"\`}
	for _, name := range all {
		wantJSON(t, c.MustCall("e1", "kv/"+name, "add", addOne), `{"count":1}`)
	}
	for _, name := range all {
		wantJSON(t, c.MustCall("r1", "kv/"+name, "count", countIt), `{"count":1}`)
		c.Inspect("e2", "kv/"+name)
	}
}

func replyHeaders(t *testing.T, c *localtest.Cluster) {
	const group = "kv/headers"
	first := c.MustCall("e1", group, "add", addOne)
	next := c.Names(first.Header.Get("Tagalong-Node"))[4]
	c.Move(group, next)
	second := c.MustCall("e4", group, "add", addOne, first.Session()...)
	read := c.MustCall("r1", group, "count", countIt)
	if second.Header.Get("Tagalong-Node") != next || first.Header.Get("Tagalong-Session") == "" || read.Header.Get("Tagalong-Saved") != "" ||
		second.Number("Tagalong-Epoch") <= first.Number("Tagalong-Epoch") ||
		second.Number("Tagalong-Version") <= first.Number("Tagalong-Version") ||
		read.Number("Tagalong-Version") < second.Number("Tagalong-Version") {
		t.Errorf("before the move to %s: %v\nafter: %v\na read: %v", next, first.Header, second.Header, read.Header)
	}
	for _, level := range levels {
		c.Create("e1", "kv/saved-"+level, level)
		wantSaved(t, c.MustCall("e1", "kv/saved-"+level, "add", addOne), "yes")
	}
}

func requestIDs(t *testing.T, c *localtest.Cluster) {
	for _, level := range levels {
		for i, id := range [][]string{localtest.NewID(), {"Idempotency-Key", "order 66"}, {"Idempotency-Key", strings.Repeat("long ", 999) + "1"}} {
			group := fmt.Sprint("kv/ids-", level, i)
			c.Create("e1", group, level)
			first := c.MustCall("e1", group, "add", addOne, id...)
			c.MustCall("e1", group, "add", addOne)
			wantJSON(t, c.MustCall("e1", group, "add", addOne, id...), `{"count":1}`)
			wantRefusal(t, c.Insist("e1", group, "add", `{"key":"k","n":2}`, id...), 409, "conflict")
			wantRefusal(t, c.Insist("e1", group, "delete", countIt, id...), 409, "conflict")
			if level == "bounded" {
				c.Move(group, "r1")
				awaitCopy(t, c, group, "e1")
			}
			wantRefusal(t, c.Insist("e1", group, "count", countIt, id...), 409, "conflict")
			c.Move(group, "r2")
			repeat := c.MustCall("e3", group, "add", addOne, id...)
			for _, header := range []string{"Tagalong-Node", "Tagalong-Epoch"} {
				if level == "strict" && repeat.Header.Get(header) != first.Header.Get(header) {
					t.Errorf("a repeat has %s %s, the first run %s", header, repeat.Header.Get(header), first.Header.Get(header))
				}
			}
			awaitCount(t, c, group, 2, "e1", "r2")
		}
	}
	wantJSON(t, c.MustCall("e1", "kv/ids-strict2", "add", addOne, "Idempotency-Key", strings.Repeat("long ", 999)+"2"), `{"count":3}`)
	id := localtest.NewID()
	wantRefusal(t, c.Insist("e1", "inventory/refused", "spend", `{"item":"x","n":1}`, localtest.Fresh(id)...), 422, "function_error")
	c.MustCall("e1", "inventory/refused", "grant", `{"item":"x","n":3}`)
	wantJSON(t, c.MustCall("e2", "inventory/refused", "spend", `{"item":"x","n":1}`, id...), `{"count":2}`)
	wantJSON(t, c.MustCall("e2", "inventory/another", "grant", `{"item":"x","n":9}`, id...), `{"count":9}`)
}

func ask(c *localtest.Cluster, method, group, body string) localtest.Response {
	return localtest.Settle(func() localtest.Response { return c.Do("e2", method, "/v1/groups/"+group, body) })
}

func callErrors(t *testing.T, c *localtest.Cluster) {
	wantRefusal(t, c.Insist("e1", "nothing/absent", "get", `{}`), 404, "not_found")
	wantRefusal(t, c.Insist("e1", "kv/absent", "nothing", `{}`), 404, "not_found")
	wantRefusal(t, ask(c, http.MethodPut, "kv/absent", `{"consistency":"eventual"}`), 400, "bad_request")
	wantRefusal(t, ask(c, http.MethodPut, "nothing/absent", `{"consistency":"strict"}`), 404, "not_found")
	wantRefusal(t, c.Call("e1", "kv/absent", "dump", `{}`, "Tagalong-Timeout-Ms", "soon"), 400, "bad_request")
	wantRefusal(t, c.Call("e1", "kv/absent", "put", strings.Repeat(" ", 1<<20+1)), 413, "too_large")
	for range 2 {
		wantRefusal(t, ask(c, http.MethodGet, "kv/absent", ""), 404, "not_found")
	}
	wantRefusal(t, c.Insist("e1", "kv/garbage", "put", `{"key":`), 422, "function_error")
}

func groups(t *testing.T, c *localtest.Cluster) {
	for i, level := range levels {
		group := "kv/placed-" + level
		c.Create("e1", group, level)
		c.Create("r3", group, level)
		wantRefusal(t, ask(c, http.MethodPut, group, `{"consistency":"`+levels[(i+1)%len(levels)]+`"}`), 409, "conflict")
		c.MustCall("e1", group, "put", `{"key":"k","value":"`+strings.Repeat("v", 1000)+`"}`)
		for _, to := range c.Names() {
			before := c.Inspect("e1", group)
			c.Move(group, to)
			info := c.Inspect("e4", group)
			if info.Consistency != level || info.Owner != to || len(info.Replicas) < 3 || !slices.Contains(info.Replicas, to) ||
				info.Copies == nil || before.Owner != to && info.Moves <= before.Moves {
				t.Errorf("moved from %+v to %s: %+v", before, to, info)
			}
		}
		if bytes := c.Inspect("e1", group).Bytes; bytes < 1000 {
			t.Errorf("%s holds %d bytes", group, bytes)
		}
	}
	if r := ask(c, http.MethodPost, "kv/placed-strict/move", `{"to":"nowhere"}`); r.Status/100 != 4 || !strings.Contains(r.Detail, "nowhere") {
		t.Errorf("a move to no node: %v", r)
	}
}

// fill puts 64 KiB under each of some keys.
func fill(c *localtest.Cluster, group string, keys int) (value string) {
	value = strings.Repeat("0123456789abcdef", 4096)
	for i := range keys {
		c.MustCall("e1", group, "put", fmt.Sprintf(`{"key":"%d","value":%q}`, i, value))
	}
	return value
}

func limits(t *testing.T, c *localtest.Cluster) {
	value := fill(c, "kv/large", 64)
	c.Move("kv/large", "e4")
	wantJSON(t, c.MustCall("e2", "kv/large", "get", `{"key":"63"}`), `{"value":"`+value+`"}`)
	if bytes := c.Inspect("e1", "kv/large").Bytes; bytes < 4<<20 {
		t.Errorf("the group holds %d bytes", bytes)
	}
}

func causalMerges(t *testing.T, c *localtest.Cluster) {
	const group = "kv/merge"
	c.Create("e1", group, "causal")
	c.Move(group, "r1")
	sites := []string{"e3", "e2", "e1"}
	for _, site := range sites {
		awaitCopy(t, c, group, site)
	}
	c.Fault("partition", "e1", "e2")
	var cutOff localtest.Response
	for _, site := range sites {
		cutOff = c.MustCall(site, group, "put", `{"key":"local/winner","value":"`+site+`"}`, localtest.NewID()...)
	}
	if saved := cutOff.Header.Get("Tagalong-Saved"); saved != "local" {
		t.Errorf("a cut-off site's write is saved %q", saved)
	}
	wantUnavailable(t, c.Call("e3", group, "dump", `{}`, append(cutOff.Session(), within(500)...)...))
	c.Fault("heal")
	localtest.Eventually(t, func() error {
		const want = `{"values":{"local/winner":"e1"},"counts":{}}`
		for _, node := range c.Names() {
			if err := sameJSON(c.MustCall(node, group, "dump", `{}`).Body, want); err != nil {
				return err
			}
		}
		return nil
	})
}
