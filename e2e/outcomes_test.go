package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"tagalong/internal/tools/localtest"
)

func TestAChangeWhoseAnswerIsLostSaysThatItsOutcomeIsUnknown(t *testing.T) {
	t.Parallel()
	node := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer node.Close()
	commands := [][]string{
		{"players", localtest.WriteFile(t, "players", "{}")}, {"conditions", "--radio", "9ms"}, {"credentials", "add", "server"},
		{"credentials", "remove", "server"}, {"revoke", "e1"}, {"rotate", "admin"},
	}
	inParallel(len(commands), len(commands), func(i int) {
		wantFailure(t, localtest.Run(t, append(commands[i], "--url", node.URL, "--token", "token")...), "the outcome is unknown")
	})
}

func TestAnAttemptThatACommandGaveUpUndoesNoLaterChange(t *testing.T) {
	c, source := up(t), walletSource(t)
	c.Must("deploy", source, "--export", "first")
	delayed := make(chan func(), 1)
	var delay atomic.Bool
	stalling := inFrontOf(t, c.Node("r1").URL, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut || !delay.Swap(false) {
			return false
		}
		body, _ := io.ReadAll(r.Body)
		url := c.Node("r1").URL + r.RequestURI
		delayed <- func() { localtest.Do(http.MethodPut, url, string(body), "Authorization", "Bearer "+c.Token) }
		http.Error(w, "no answer yet", http.StatusGatewayTimeout)
		return true
	})
	run := func(args ...string) localtest.Result {
		delay.Store(true)
		return localtest.Run(t, append(args, "--url", stalling, "--token", c.Token)...)
	}
	if r := run("deploy", source, "--export", "picky"); r.Code != 0 {
		t.Fatal(r)
	}
	c.Must("rollback", "wallet")
	(<-delayed)()
	if functions := c.Do("r1", http.MethodGet, "/v1/functions", "").Body; strings.Contains(functions, `"version":4`) {
		t.Error("the deploy's first attempt has undone the rollback")
	}
	// These can't name what they replace, so they must not succeed while an attempt is at large.
	for _, command := range [][]string{{"conditions", "--radio", "9ms"}, {"players", localtest.WriteFile(t, "players", "{}")}} {
		wantFailure(t, run(command...), "the outcome is unknown")
		<-delayed
	}
}
