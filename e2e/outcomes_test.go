package e2e

import (
	"net/http"
	"net/http/httptest"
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
