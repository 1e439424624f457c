package e2e

import (
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

func purseOpenTo(t *testing.T, access string) string {
	return filepath.Dir(localtest.WriteFile(t, "main.ts", `import { define, write } from "tagalong";
		define("purse", { consistency: "strict", methods: { grant: write("`+access+`", (call) => call.add("gold", 100)) } });`))
}

func TestADeployThatNarrowsAccessNamesTheNodesThatItMisses(t *testing.T) {
	c := up(t)
	closing := []string{"deploy", purseOpenTo(t, "none"), "--name", "purse", "--url", c.Node("r1").URL, "--token", c.Token}
	c.Must("deploy", purseOpenTo(t, "own"), "--name", "purse")
	c.Fault("partition", "e1,e2")
	if got := localtest.Run(t, closing...); got.Code != 0 || !strings.Contains(got.Stderr, "may not be in force at e1, e2") {
		t.Errorf("it gives %v", got)
	}
	if functions := c.Do("r1", http.MethodGet, "/v1/functions", "").Body; !strings.Contains(functions, `"version":2`) {
		t.Error("the nodes in reach lack the deploy")
	}
}

func TestADeployThatNarrowsAccessFailsIfItMissesMostEdges(t *testing.T) {
	c := up(t)
	c.Must("deploy", purseOpenTo(t, "own"), "--name", "purse")
	c.Fault("partition", "e1,e2,e3")
	wantFailure(t, c.Run("deploy", purseOpenTo(t, "none"), "--name", "purse"), "may not be in force at e1, e2, e3")
}

func TestARollbackThatMissesNodesSucceeds(t *testing.T) {
	c := up(t)
	c.Must("deploy", purseOpenTo(t, "none"), "--name", "purse")
	c.Must("deploy", purseOpenTo(t, "own"), "--name", "purse")
	c.Fault("partition", "e1,e2")
	got := localtest.Run(t, "rollback", "purse", "--url", c.Node("r1").URL, "--token", c.Token)
	if got.Code != 0 || !strings.Contains(got.Stderr, "may not be in force at e1, e2") {
		t.Errorf("it gives %v", got)
	}
}

func TestARollbackThatWasGivenUpUndoesNoLaterDeploy(t *testing.T) {
	c := up(t)
	c.Must("deploy", purseOpenTo(t, "none"), "--name", "purse")
	c.Must("deploy", purseOpenTo(t, "own"), "--name", "purse")
	delayed := make(chan func(), 2)
	stalling := inFrontOf(t, c.Node("r1").URL, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPost {
			return false
		}
		body, _ := io.ReadAll(r.Body)
		url := c.Node("r1").URL + r.RequestURI
		delayed <- func() { localtest.Do(http.MethodPost, url, string(body), "Authorization", "Bearer "+c.Token) }
		http.Error(w, "no answer yet", http.StatusGatewayTimeout)
		return true
	})
	for _, rollback := range [][]string{{"rollback", "purse", "1"}, {"rollback", "purse"}} {
		wantFailure(t, localtest.Run(t, append(rollback, "--url", stalling, "--token", c.Token)...), "the outcome is unknown")
	}
	c.Must("deploy", purseOpenTo(t, "any"), "--name", "purse")
	(<-delayed)()
	(<-delayed)()
	if functions := c.Do("r1", http.MethodGet, "/v1/functions", "").Body; strings.Contains(functions, `"version":4`) {
		t.Error("a rollback has undone the later deploy")
	}
}
