package cli

import (
	"io"
	"strings"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/api/apitest"
)

func TestALengthCountsFromTheClustersTime(t *testing.T) {
	c := apitest.Start(t, "a")
	c.Turn(func() { c.Skew = 3 * time.Hour })
	url := c.Nodes[0].URL
	admin := client.NewAdmin(url, client.Config{Token: apitest.AdminToken})
	apitest.Await(t, "the node has the time", func() bool {
		now, _ := admin.Now(t.Context())
		return time.Until(now) > 2*time.Hour
	})
	for _, command := range []string{"players ban eve --for 1h", "config set rate 2 --until +1h"} {
		root := newRoot()
		root.SetOut(io.Discard)
		root.SetArgs(append(strings.Fields(command), "--url", url, "--token", apitest.AdminToken))
		if err := root.ExecuteContext(t.Context()); err != nil {
			t.Errorf("%s: %v", command, err)
		}
	}
	if lockouts, err := admin.Lockouts(t.Context()); err != nil || len(lockouts.Bans) != 1 || time.Until(lockouts.Bans[0].Until) < 3*time.Hour {
		t.Errorf("the lockouts are %+v, %v", lockouts, err)
	}
}
