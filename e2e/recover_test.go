package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/tools/localtest"
)

// onEdges starts a city with a group that has had one write, and gives the edges that are most of its voters, its owner first.
func onEdges(t *testing.T, group string) (c *localtest.Cluster, most []string, written localtest.Response) {
	t.Parallel()
	c = localtest.Up(t, "near-6", "--placement", "static")
	written = c.MustCall("n-e01", group, "add", addOne)
	c.Move(group, "n-e01")
	voters := c.Inspect("n-r1", group).Replicas
	others := slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return c.Node(name).Kind != "edge" || name == "n-e01" })
	awaitHealth(c)
	return c, append([]string{"n-e01"}, others[:len(voters)/2]...), written
}

// outwaitTenure waits as the command would, for longer than a test lets one run.
func outwaitTenure(t *testing.T, c *localtest.Cluster, group string) {
	function, name, _ := strings.Cut(group, "/")
	var answer client.Recoveries
	r := c.Do("n-r1", http.MethodPost, "/v1/recover", fmt.Sprintf(`{"groups":[{"function":%q,"group":%q}]}`, function, name))
	if json.Unmarshal([]byte(r.Body), &answer) != nil || len(answer.Groups) != 1 || answer.Groups[0].WaitMillis == 0 {
		t.Fatalf("a recovery just after a removal gives %v", r)
	}
	time.Sleep(time.Duration(answer.Groups[0].WaitMillis) * time.Millisecond)
}

func TestVotersThatWakeAfterARecoveryServeNothingOfTheOldGroup(t *testing.T) {
	const group = "kv/g"
	c, most, _ := onEdges(t, group)
	c.Fault("pause", most...)
	for _, node := range most {
		c.Must("remove", "--dead", "--lose-groups", node)
	}
	outwaitTenure(t, c, group)
	c.Must("recover", group)
	wantJSON(t, c.MustCall("n-r1", group, "add", addOne), `{"count":2}`)

	waiting := make(chan localtest.Response)
	go func() { waiting <- c.Call(most[0], group, "count", countIt) }()
	c.Fault("resume", most...)
	if r := <-waiting; r.Status == http.StatusOK {
		wantJSON(t, r, `{"count":2}`)
	}
}

func TestGroupsThatLoseTheirMajorityAreHeldBackAndThenRecovered(t *testing.T) {
	const group, regional = "kv/a b", "n-r1"
	c, most, before := onEdges(t, group)
	if out := c.Must("recover", group); !strings.Contains(out, "is not lost") {
		t.Errorf("a sound group: %s", out)
	}

	c.Fault("kill", most...)
	wantFailure(t, c.Run("recover", group), "1 of 1 groups are not recovered")
	last := most[len(most)-1]
	for _, node := range most[:len(most)-1] {
		c.Must("remove", "--dead", node)
	}
	wantRefusal(t, c.Do(regional, http.MethodPut, "/v1/members/"+last+"/standing", `{"standing":"removed","drained":true}`), http.StatusConflict, "conflict")

	c.Fault("wipe", last)
	c.Fault("start", last)
	localtest.Eventually(t, func() error {
		if out := c.Run("status").Stdout; !strings.Contains(out, "waiting with an empty store") || !strings.Contains(out, group) {
			return fmt.Errorf("status says %s", out)
		}
		return nil
	})
	c.Must("remove", "--dead", "--lose-groups", last)
	c.Must("drain", "--undo", last)
	c.AwaitReady(last)

	if out := c.Must("recover", "--all", "--dry-run"); !strings.Contains(out, "would be recovered: it goes on from version 1") {
		t.Errorf("a dry run: %s", out)
	}
	wantUnavailable(t, c.Call(regional, group, "count", countIt, within(500)...))
	outwaitTenure(t, c, group)
	c.Must("recover", "--all")
	after := c.MustCall(last, group, "add", addOne)
	wantJSON(t, after, `{"count":2}`)
	for _, header := range []string{"Tagalong-Epoch", "Tagalong-Version"} {
		was, _ := strconv.ParseUint(before.Header.Get(header), 10, 64)
		if is, _ := strconv.ParseUint(after.Header.Get(header), 10, 64); is <= was {
			t.Errorf("%s goes from %d to %d", header, was, is)
		}
	}
	if out := c.Must("recover", "--all"); out != "No group is lost.\n" {
		t.Errorf("a second run: %s", out)
	}
	localtest.Eventually(t, func() error {
		if out := c.Run("status").Stdout; strings.Contains(out, "will never answer") {
			return fmt.Errorf("status says %s", out)
		}
		return nil
	})
}
