package e2e

import (
	"net/http"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestAPlayersOwnClusterForetellsNoOrderOfMaps(t *testing.T) {
	t.Parallel()
	var clusters []*localtest.Cluster
	for range 2 {
		c := localtest.Up(t, "near-0")
		c.Must("deploy", "../internal/sandbox/testdata/shuffle")
		c.Create(c.Names()[0], "shuffle/a", "causal")
		clusters = append(clusters, c)
	}
	id, drawn := localtest.NewID(), map[string]bool{}
	for _, c := range clusters {
		r := c.Insist(c.Names()[0], "shuffle/a", "refuse", `{}`, localtest.Fresh(id)...)
		wantRefusal(t, r, http.StatusUnprocessableEntity, "function_error")
		hash, _, _ := strings.Cut(r.Detail, " ")
		drawn[hash] = true
	}
	if len(drawn) == 1 {
		t.Errorf("one module, group and ID drew %v in both clusters", drawn)
	}
}
