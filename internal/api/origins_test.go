package api_test

import (
	"encoding/json"
	"testing"

	"tagalong/internal/api/apitest"
	"tagalong/internal/api/schema"
)

func TestACallFromAnUnlistedOriginDoesNotRun(t *testing.T) {
	n := apitest.Start(t, "e1").Nodes[0]
	var minted schema.Token
	if err := json.Unmarshal([]byte(request(t, n, "POST /v1/tokens", `{"player":"ann"}`).want(t, 200).body), &minted); err != nil {
		t.Fatal(err)
	}
	request(t, n, "PUT /v1/players", `{"origins":["https://game.example"]}`).want(t, 200)
	for _, token := range []string{minted.Token, apitest.ServerToken} {
		request(t, n, "POST /v1/call/f/g/put", "", "Authorization", "Bearer "+token, "Origin", "https://old.example").want(t, 403)
	}
	if calls := n.Received(); len(calls) > 0 {
		t.Errorf("the node got %v", calls)
	}
	request(t, n, "POST /v1/call/f/g/put", "", "Authorization", "Bearer "+minted.Token, "Origin", "https://game.example").want(t, 200)
	request(t, n, "POST /v1/call/f/g/put", "", "Origin", n.URL).want(t, 200) // the console
}
