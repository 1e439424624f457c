package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"tagalong/internal/tools/localtest"
)

func tokenIn(t *testing.T, r localtest.Response) string {
	t.Helper()
	var body struct{ Token string }
	if err := json.Unmarshal([]byte(r.Body), &body); err != nil || body.Token == "" {
		t.Fatal(r)
	}
	return body.Token
}

// writeAcrossHeal ends a token while e1 is cut off, and sends strict writes there under it, which outlast the cut. None may commit.
func writeAcrossHeal(t *testing.T, c *localtest.Cluster, token string, refusal int, end func()) error {
	const group = "score/eve"
	bearer := []string{"Authorization", "Bearer " + token}
	c.Create("r1", group, "strict")
	c.MustCall("e1", group, "add", `{"n":1}`, bearer...)
	c.Move(group, "r1")
	c.Fault("partition", "e1")
	end()
	for _, node := range c.Names("e1") {
		localtest.Eventually(t, func() error {
			if r := c.Call(node, group, "get", `{}`, bearer...); r.Status != refusal {
				return fmt.Errorf("%s answers %v", node, r)
			}
			return nil
		})
	}
	var writes sync.WaitGroup
	for range 20 {
		writes.Go(func() { c.Call("e1", group, "add", `{"n":1}`, append(within(30_000), bearer...)...) })
		time.Sleep(50 * time.Millisecond) // so that some are sent again before e1 has caught up
	}
	c.Fault("heal")
	writes.Wait()
	if total := c.MustCall("r1", group, "get", `{}`).Int("total"); total != 1 {
		return fmt.Errorf("%d writes under the ended token have committed", total-1)
	}
	return nil
}

func TestNoWriteUnderARemovedTokenCommitsWhenACutHeals(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, "")
	token := tokenIn(t, c.Do("r1", "POST", "/v1/credentials", `{"name":"server_shop"}`))
	if err := writeAcrossHeal(t, c, token, http.StatusUnauthorized, func() { c.Do("r1", "DELETE", "/v1/credentials/server_shop", "") }); err != nil {
		t.Error(err)
	}
	token = tokenIn(t, c.Do("r1", "POST", "/v1/credentials", `{"name":"server_shop"}`))
	c.MustCall("e1", "score/eve", "add", `{"n":1}`, "Authorization", "Bearer "+token)
}

func TestNoWriteUnderARotatedAdminTokenCommitsWhenACutHeals(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, "")
	if err := writeAcrossHeal(t, c, c.Token, http.StatusUnauthorized, func() { c.Token = tokenIn(t, c.Do("r1", "POST", "/v1/credentials/admin/rotate", "")) }); err != nil {
		t.Error(err)
	}
}

func TestNoWriteUnderAPlayersEndedTokenCommitsWhenACutHeals(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, "")
	token := strings.TrimSpace(c.Must("token", "eve"))
	if err := writeAcrossHeal(t, c, token, http.StatusUnauthorized, func() { c.Token = tokenIn(t, c.Do("r1", "POST", "/v1/credentials/admin/rotate", "")) }); err != nil {
		t.Error(err)
	}
	c.MustCall("e1", "score/eve", "add", `{"n":1}`, "Authorization", "Bearer "+strings.TrimSpace(c.Must("token", "eve", "--token", c.Token)))
}

func TestNoWriteOfABannedPlayerCommitsWhenACutHeals(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, "")
	token := strings.TrimSpace(c.Must("token", "eve"))
	if err := writeAcrossHeal(t, c, token, http.StatusForbidden, func() { c.Do("r1", "PATCH", "/v1/players/lockouts", `{"ban":[{"player":"eve"}]}`) }); err != nil {
		t.Error(err)
	}
}
