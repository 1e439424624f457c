package api_test

import (
	"strings"
	"testing"

	"tagalong/internal/api/apitest"
)

func TestAPlayerPaysForNamesAsTheyAreMinted(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	request(t, n, "PUT /v1/players", `{"groups_per_hour":0.001,"group_burst":3}`).want(t, 200)
	alice := "Bearer " + mint(t, n, "alice")
	for _, want := range []int{2, 1} {
		if got := request(t, n, "POST /v1/names/f", `{"count":2}`, "Authorization", alice).want(t, 200).body; strings.Count(got, "~") != want {
			t.Errorf("got %s, want %d names", got, want)
		}
	}
	request(t, n, "POST /v1/names/f", "", "Authorization", alice).want(t, 429)
	request(t, n, "POST /v1/names/f", `{"count":100}`).want(t, 200)
	for _, bad := range []string{`{"count":0}`, `{"count":101}`, `{"prefix":1}`} {
		request(t, n, "POST /v1/names/f", bad).want(t, 400)
	}
}

func TestARefusedMintCostsNoGroups(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	request(t, n, "PUT /v1/players", `{"groups_per_hour":0.001,"group_burst":3}`).want(t, 200)
	alice := "Bearer " + mint(t, n, "alice")
	request(t, n, "POST /v1/names/absent", `{"count":3}`, "Authorization", alice).want(t, 404)
	if got := request(t, n, "POST /v1/names/f", `{"count":3}`, "Authorization", alice).want(t, 200).body; strings.Count(got, "~") != 3 {
		t.Errorf("got %s", got)
	}
}

func TestOtherSettingsLeaveAllowancesAsTheyAre(t *testing.T) {
	n := apitest.Start(t, "a").Nodes[0]
	request(t, n, "PUT /v1/players", `{"groups_per_hour":0.001,"group_burst":1}`).want(t, 200)
	alice := "Bearer " + mint(t, n, "alice")
	request(t, n, "POST /v1/names/f", "", "Authorization", alice).want(t, 200)
	request(t, n, "PUT /v1/players", `{"origins":["https://game.example"]}`).want(t, 200)
	request(t, n, "POST /v1/names/f", "", "Authorization", alice).want(t, 429)
}
