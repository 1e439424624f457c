package api_test

import (
	"testing"

	"tagalong/internal/api/apitest"
	"tagalong/internal/archives"
	"tagalong/internal/call"
)

func TestAnExportThatMayLackWritesIsGivenOnlyIfAskedFor(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	request(t, n, "PUT /v1/groups/f/g", `{"consistency":"causal"}`).want(t, 200)
	for unheard, status := range map[string]int{"": 200, "e1": 503} {
		n.Turn(func() { n.Exported = (&archives.Archive{Function: "f", Level: call.Causal, Unheard: unheard}).Bytes() })
		request(t, n, "GET /v1/groups/f/g/archive", "").want(t, status)
		request(t, n, "GET /v1/groups/f/g/archive?partial=true", "").want(t, 200)
	}
}
