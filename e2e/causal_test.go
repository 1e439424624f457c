package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestCausalWrites(t *testing.T) {
	stories(t, up(t),
		story{"a cut-off site refuses by default", cutOffSiteRefuses},
	)
}

// A run that goes by map order is blind, so a cut-off site's and the owner's must agree. A refused write shows its runs, since each repeat is one.
func TestRunsOfOneCausalWriteShareTheirMapOrder(t *testing.T) {
	c, id := up(t), localtest.NewID()
	c.Must("deploy", "../internal/sandbox/testdata/shuffle")
	c.Create("r1", "shuffle/a", "causal")
	c.Create("r1", "shuffle/b", "causal")
	draw := func(node, group string, id []string) (hash, random string) {
		r := c.Insist(node, group, "refuse", `{}`, localtest.Fresh(id)...) // no earlier attempt has written
		wantRefusal(t, r, http.StatusUnprocessableEntity, "function_error")
		hash, random, _ = strings.Cut(r.Detail, " ")
		return hash, random
	}
	hash, random := draw("r1", "shuffle/a", id)
	if again, other := draw("e1", "shuffle/a", id); again != hash || other == random {
		t.Errorf("a write drew %s and %s, and its repeat %s and %s", hash, random, again, other)
	}
	for group, id := range map[string][]string{"shuffle/a": localtest.NewID(), "shuffle/b": id} {
		if other, _ := draw("r1", group, id); other == hash {
			t.Errorf("another write, at %s, drew %s too", group, hash)
		}
	}
}

func TestSessionsOutliveARestoreIfTheirWritesDo(t *testing.T) {
	const group = "kv/restored"
	c, file := up(t), filepath.Join(t.TempDir(), "backup")
	openSite(t, c, group, "count", "e1")
	wrote := c.MustCall("e1", group, "add", addOne)
	c.Must("backup", file)
	awaitCopy(t, c, group, "e2")
	read := c.MustCall("e2", group, "count", countIt, wrote.Session()...)
	wroteLater := c.MustCall("e1", group, "add", addOne)
	elsewhere := c.MustCall("e1", "presence/elsewhere", "nearby", `{"limit":1}`)

	fresh := localtest.Up(t, "", "--placement", "static")
	fresh.Must("restore", file)
	c.Must("restore", file, "--overwrite")
	for _, c := range []*localtest.Cluster{fresh, c} {
		for _, kept := range []localtest.Response{wrote, read, elsewhere} {
			wantJSON(t, c.MustCall("e3", group, "count", countIt, kept.Session()...), `{"count":1}`)
		}
		wantRefusal(t, c.Insist("r1", group, "add", addOne, wroteLater.Session()...), http.StatusGone, "session_lost")
	}
}

func wantSaved(t *testing.T, r localtest.Response, want string) {
	t.Helper()
	if got := r.Header.Get("Tagalong-Saved"); got != want {
		t.Fatalf("got %v, saved %q; want %q", r, got, want)
	}
}

// openSite makes a causal group on the regionals, with a site at an edge.
func openSite(t *testing.T, c *localtest.Cluster, group, read, edge string) {
	t.Helper()
	c.Create("r1", group, "causal")
	keepOnRegionals(t, c, group)
	localtest.Eventually(t, func() error {
		if ran := c.MustCall(edge, group, read, countIt).Header.Get("Tagalong-Node"); ran != edge {
			return fmt.Errorf("a read of %s at %s ran on %s", group, edge, ran)
		}
		return nil
	})
}

func cutOffSiteRefuses(t *testing.T, c *localtest.Cluster) {
	const group = "score/careful"
	openSite(t, c, group, "get", "e1")
	saved := c.MustCall("e1", group, "add", `{"n":1}`)
	wantSaved(t, saved, "yes")
	c.Fault("partition", "e1")
	unknown := int64(0)
	localtest.Eventually(t, func() error {
		r := c.Call("e1", group, "add", `{"n":1}`, within(500)...)
		if wantUnavailable(t, r); r.Applied != "no" {
			unknown++
			return fmt.Errorf("the site has yet to notice the cut: %v", r)
		}
		return nil
	})
	wantJSON(t, c.Call("e1", group, "get", `{}`, saved.Session()...), `{"total":1}`)
	c.Fault("heal")
	if total := c.MustCall("e1", group, "add", `{"n":1}`, localtest.NewID()...).Int("total"); total < 2 || total > 2+unknown {
		t.Errorf("the total is %d after 2 saved writes and %d of unknown outcome", total, unknown)
	}
}
