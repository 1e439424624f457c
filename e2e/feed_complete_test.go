package e2e

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"tagalong/client"
	"tagalong/internal/tools/localtest"
)

func TestACompleteFeed(t *testing.T) {
	c := up(t)
	c.Must("deploy", filepath.Join(localtest.Root(), "e2e/testdata/vault"))
	c.Must("feed", "vault", "--gib", "0.0625", "--keep", "1h") // 4 MiB for each shard
	saved := uint64(0)
	put := func() localtest.Response {
		var value strings.Builder // that no batch can compress
		for value.Len() < 500<<10 {
			value.WriteString(rand.Text())
		}
		r := c.Call("e1", "vault/ann", "put", value.String())
		if r.Failure() == nil {
			saved++
		}
		return r
	}
	awaitStatus := func(words string) {
		t.Helper()
		localtest.Eventually(t, func() error {
			if r := c.Run("status"); !strings.Contains(r.Stdout, words) {
				return fmt.Errorf("status doesn't say %q: %v", words, r)
			}
			return nil
		})
	}
	for saved < 6 {
		put()
	}
	awaitStatus("% full of changes that its reader warehouse lacks")

	for r := put(); !strings.Contains(r.Body, "tagalong feed vault"); r = put() {
		if saved > 60 {
			t.Fatalf("%d writes of 500 KiB are taken, with no reader", saved)
		}
	}
	awaitStatus("is full of changes that its reader auditor lacks")
	c.MustCall("e2", "vault/ann", "get", "")
	c.MustCall("e2", "vault/bob", "put", "x")
	if metrics := c.Do("r1", "GET", "/metrics", "").Body + c.Do("r2", "GET", "/metrics", "").Body + c.Do("r3", "GET", "/metrics", "").Body; !strings.Contains(metrics,
		`tagalong_feed_held_ratio{function="vault",reader="auditor"} 1`) {
		t.Error("no regional's metrics show the full feed")
	}

	wantFailure(t, c.Run("feed", "vault", "--drop", "nobody"), "has no reader")
	wantFailure(t, c.Run("changes", "vault", "--as", "nobody"), "has no reader")
	wantFailure(t, c.Run("feed", "vault", "--keep", "0s"), "a minute to 365 days")
	wantFailure(t, c.Run("feed", "kv", "--keep", "1h"), "has no feed")
	if status := decode[client.FeedStatus](t, c.Must("feed", "vault", "--drop", "auditor", "--json")); !status.Readers[1].Dropped || status.Readers[0].Percent != 100 {
		t.Errorf("the feed is %+v", status)
	}
	restart(c, "r1")
	last := uint64(0)
	localtest.Eventually(t, func() error {
		for _, line := range changeLines(t, c.Must("changes", "vault", "--as", "warehouse")) {
			if line.Group == "ann" && line.Version > last+1 {
				t.Fatalf("after version %d comes %d", last, line.Version)
			} else if line.Group == "ann" {
				last = max(last, line.Version)
			}
		}
		if last < saved {
			return fmt.Errorf("the warehouse has %d of %d writes", last, saved)
		}
		return nil
	})
	c.MustCall("e1", "vault/ann", "put", "x")

	wantRefusal(t, c.Do("e1", "GET", "/v1/functions/vault/changes?as=auditor", ""), 410, "feed_gap")
	if lines := changeLines(t, c.Must("changes", "vault", "--as", "auditor", "--accept-gap")); !lines[0].Gap || lines[0].Group != "" {
		t.Errorf("the dropped reader begins with version %d of %q, and gap %v", lines[0].Version, lines[0].Group, lines[0].Gap)
	}
	c.Must("feed", "vault", "--reinstate", "auditor")
	c.Must("changes", "vault", "--as", "auditor")
}
