package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/tools/localtest"
)

type statusReport struct {
	Healthy bool
	Nodes   []client.NodeStatus
}

func nodeStatus(t *testing.T, c *localtest.Cluster, name string) client.NodeStatus {
	t.Helper()
	nodes := decode[statusReport](t, c.Must("status", "--json")).Nodes
	i := slices.IndexFunc(nodes, func(n client.NodeStatus) bool { return n.Name == name })
	if i < 0 {
		t.Fatalf("status doesn't list %s", name)
	}
	return nodes[i]
}

func TestEveryCommandHasHelpAndIsInTheManual(t *testing.T) {
	t.Parallel()
	manual, err := os.ReadFile("../docs/reference/cli.md")
	if err != nil {
		t.Fatal(err)
	}
	var commands []string
	for _, parent := range [][]string{nil, {"fault"}} {
		help := localtest.Run(t, append(parent, "--help")...).Stdout
		for _, match := range regexp.MustCompile(`(?m)^  ([a-z-]+) +[A-Z]`).FindAllStringSubmatch(help, -1) {
			commands = append(commands, strings.Join(append(parent, match[1]), " "))
		}
	}
	for _, command := range commands {
		if r := localtest.Run(t, append(strings.Fields(command), "--help")...); r.Code != 0 || !strings.Contains(r.Stdout, "Usage:") {
			t.Errorf("%s --help: %v", command, r)
		}
		if !strings.Contains(string(manual), "`"+command) {
			t.Errorf("docs/reference/cli.md doesn't mention `%s`", command)
		}
	}
	for _, command := range strings.Split("demo,up,node,init,deploy,call,status,inspect,move,replay,check,"+
		"fault kill,fault start,fault pause,fault resume,fault wipe,fault partition,fault heal", ",") {
		if !slices.Contains(commands, command) {
			t.Errorf("there is no command %q", command)
		}
	}
	wantFailure(t, localtest.Run(t, "stauts"), "status")
	wantFailure(t, localtest.Run(t, "inspect", "inventory"), "FUNCTION/GROUP")
	wantFailure(t, localtest.Run(t, "move", "inventory/alice"), "missing an operand")
}

func TestCommands(t *testing.T) {
	stories(t, up(t), story{"call, inspect and move", callInspectMove}, story{"by URL", byURL}, story{"player tokens", playerTokens},
		story{"list, export, import and delete", groupChores}, story{"rotate and revoke", rotateAndRevoke})
}

func callInspectMove(t *testing.T, c *localtest.Cluster) {
	const group = "kv/a b/c"
	for range 2 {
		if err := sameJSON(c.Must("call", "--id", "once", group, "add", addOne), `{"count":1}`); err != nil {
			t.Error(err)
		}
	}
	c.Must("move", group, "e3")
	if info := decode[localtest.GroupInfo](t, c.Must("inspect", "--json", group)); info.Owner != "e3" || info.Consistency != "strict" {
		t.Errorf("after a move to e3: %+v", info)
	}
	reply := decode[struct {
		Node   string
		Result struct{ Count int }
	}](t, c.Must("call", group, "count", countIt, "--entry", "r1", "--json"))
	if reply.Node != "e3" || reply.Result.Count != 1 {
		t.Errorf("got %+v", reply)
	}
	wantFailure(t, c.Run("call", "inventory/poor", "spend", `{"item":"x","n":1}`), "function_error")
	wantFailure(t, c.Run("inspect", "kv/absent"), "not_found")

	// The first edge is the usual entry.
	for _, fault := range [][2]string{{"partition", "heal"}, {"pause", "resume e1"}} {
		c.Fault(fault[0], "e1")
		c.Must("call", group, "add", addOne, "--timeout", "2s")
		if decode[statusReport](t, c.Must("status", "--json")).Healthy {
			t.Errorf("status sees nothing wrong after a %s", fault[0])
		}
		c.Must(strings.Fields("fault " + fault[1])...)
	}
	awaitCount(t, c, group, 3, "e1")
}

func byURL(t *testing.T, c *localtest.Cluster) {
	url := c.Node("r2").URL
	if report := decode[statusReport](t, localtest.Run(t, "--url", url, "--token", c.Token, "status", "--json").Stdout); len(report.Nodes) != len(c.Nodes) {
		t.Errorf("status lists %d nodes", len(report.Nodes))
	}
	wantFailure(t, localtest.Run(t, "status", "--url", url, "--token", "wrong"), "unauthenticated")
}

func playerTokens(t *testing.T, c *localtest.Cluster) {
	alice := strings.TrimSpace(c.Must("token", "alice"))
	c.Must("call", "inventory/alice", "list", "--token", alice)
	wantFailure(t, c.Run("call", "inventory/bob", "list", "--token", alice), "forbidden")
	wantFailure(t, c.Run("status", "--token", alice), "forbidden")

	c.Must("players", localtest.WriteFile(t, "players.json", "\ufeff{\"calls_per_s\": 77}\r\n"))
	if settings := decode[client.Players](t, c.Must("players")); settings.CallsPerSecond != 77 {
		t.Errorf("the settings are %+v", settings)
	}
	wantFailure(t, c.Run("players", localtest.WriteFile(t, "players.json", `{"call_per_s": 1}`)), "call_per_s")
}

func groupChores(t *testing.T, c *localtest.Cluster) {
	file := filepath.Join(t.TempDir(), "red.group")
	c.Must("create", "score/red", "strict")
	order := []string{"Idempotency-Key", "order 1"}
	c.MustCall("e1", "score/red", "add", `{"n":5}`, order...)
	c.Must("export", "score/red", file)
	c.Must("import", "score/blue", file)
	wantJSON(t, c.MustCall("e2", "score/blue", "add", `{"n":5}`, order...), `{"total":5}`)
	wantJSON(t, c.MustCall("e2", "score/blue", "add", `{"n":1}`), `{"total":6}`)
	c.Must("delete", "score/red")
	wantRefusal(t, c.Insist("e1", "score/red", "get", `{}`), 404, "not_found")
	localtest.Eventually(t, func() error { return sameJSON(c.Must("list", "score", "--json"), `{"groups":["blue"]}`) })

	wantFailure(t, c.Run("export", "score/red", file), "not_found")
	c.Must("import", "score/blue", file) // which the failed export left as it was
	wantFailure(t, c.Run("import", "score/blue", localtest.WriteFile(t, "junk", "junk")), "bad_request")
	wantJSON(t, c.MustCall("e2", "score/blue", "get", `{}`), `{"total":5}`)
	if functions := c.Must("list"); !strings.Contains(functions, "presence") {
		t.Errorf("the functions are\n%s", functions)
	}
}

func rotateAndRevoke(t *testing.T, c *localtest.Cluster) {
	old := c.Token
	c.Token = strings.TrimSpace(c.Must("rotate", "admin"))
	c.Must("rotate", "certificates")
	restart(c, "e2")
	c.MustCall("e2", "kv/rotated", "add", addOne)
	wantFailure(t, c.Run("status", "--token", old), "unauthenticated")

	c.Move("kv/rotated", "e1")
	c.Must("revoke", "e1")
	wantJSON(t, c.MustCall("e2", "kv/rotated", "add", addOne), `{"count":2}`)
	if r := c.Call("e1", "kv/rotated", "count", countIt, within(500)...); r.Status == 200 {
		t.Errorf("a revoked edge read %v", r)
	}
}
