package server

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/server/pki"
)

// leaveBehind has a box miss a change, and then run alone, so that it can't hear of it.
func (c *cluster) leaveBehind(b *box, change func(*client.Admin) error) {
	c.t.Helper()
	b.stop()
	admin := c.r1.admin(c.AdminToken)
	eventually(c.t, func() error { return admin.SetPlayers(c.t.Context(), client.Players{CallBurst: 7}) }) // the root has an owner
	if err := change(admin); err != nil {
		c.t.Fatal(err)
	}
	for _, other := range c.boxes() {
		other.stop()
	}
	admin = b.start().admin(c.AdminToken)
	eventually(c.t, func() error { _, err := admin.Members(c.t.Context()); return err })
}

func (c *cluster) startAllBut(b *box) {
	for _, other := range c.boxes() {
		if other != b {
			other.start()
		}
	}
}

func TestAnEndedAdminTokenChangesNothingThroughANodeThatIsBehind(t *testing.T) {
	c := newCluster(t)
	c.add(c.r1, "team", 1)
	var fresh string
	c.leaveBehind(c.r3, func(a *client.Admin) (err error) { fresh, err = a.Rotate(t.Context(), "admin"); return err })
	old, thief, ctx := c.AdminToken, c.r3.admin(c.AdminToken), t.Context()
	var trying sync.WaitGroup
	for what, try := range map[string]func() error{
		"rotate": func() error { _, err := thief.Rotate(ctx, "admin"); return err },
		"delete": func() error { return thief.Delete(ctx, "score", "team") },
		"mint":   func() error { _, err := thief.MintToken(ctx, "ann", 0); return err },
	} {
		trying.Go(func() {
			if failure, ok := errors.AsType[*call.Error](try()); !ok || failure.MaybeApplied {
				t.Errorf("%s gave %v, want a refusal that applied nothing", what, failure)
			}
		})
	}
	c.startAllBut(c.r3)
	trying.Wait()
	c.AdminToken = fresh
	c.awaitAdminToken(old)
	c.add(c.r1, "team", 2)
}

func TestASeedThatIsBehindAdmitsNoEndedJoinToken(t *testing.T) {
	c := newCluster(t)
	c.leaveBehind(c.r3, func(a *client.Admin) error { _, err := a.Rotate(t.Context(), "regional-join"); return err })
	key, _ := pki.NewKey()
	for _, name := range []string{"r4", "r2"} {
		request := joinRequest{c.RegionalJoinToken, name, member.Regional, key}
		if _, err := request.send(t.Context(), c.r3.cfg.PeerListen, c.Authority.Root.Fingerprint()); err == nil {
			t.Errorf("%s was given the authority", name)
		}
	}
}

func TestALostRegionalJoinsARootThatAwaitsIt(t *testing.T) {
	c := newCluster(t)
	c.add(c.r1, "team", 1)
	ended := c.namesake(c.r3)
	c.r2.stop()
	eventually(t, func() (err error) {
		c.RegionalJoinToken, err = c.r1.admin(c.AdminToken).Rotate(t.Context(), "regional-join")
		return err
	})
	c.r3.stop()
	// A folder that was copied votes only once all its fellow voters have vouched for it.
	copied := t.TempDir()
	if err := os.CopyFS(copied, os.DirFS(c.r2.cfg.DataDir)); err != nil {
		t.Fatal(err)
	}
	c.r2.cfg.DataDir = copied
	c.r2.start()
	ended.cfg.Seeds = []member.Profile{{Address: c.r2.cfg.PeerListen}}
	ended.refuses("rotated")
	c.add(c.namesake(c.r3).start().awaitReady(), "team", 2)
}

func TestANodeThatIsBehindNeitherAnswersNorRefusesByItsCopy(t *testing.T) {
	c := newCluster(t)
	module := must(c.r1.admin(c.AdminToken).Module(t.Context(), must(c.r1.admin(c.AdminToken).Functions(t.Context()))[0].Code.Module))
	c.leaveBehind(c.e1, func(a *client.Admin) error { _, err := a.Deploy(t.Context(), "fresh", module, "kv"); return err })
	admin, ctx := c.e1.admin(c.AdminToken), t.Context()
	var trying sync.WaitGroup
	for what, try := range map[string]func() error{
		"functions":   func() error { _, err := admin.Functions(ctx); return err },
		"players":     func() error { _, err := admin.Players(ctx); return err },
		"credentials": func() error { _, err := admin.Credentials(ctx); return err },
		"rollback":    func() error { _, err := admin.Rollback(ctx, "fresh", 1); return err },
		"logs":        func() error { return admin.Logs(ctx, "fresh", client.LogQuery{}, func(client.LogLine) {}) },
		"a new node":  func() error { _, err := admin.Status(ctx, client.StatusQuery{Node: "e2"}); return err },
	} {
		trying.Go(func() {
			if err := try(); !hasCode(err, call.NoQuorum) {
				t.Errorf("%s gave %v, want no_quorum", what, err)
			}
		})
	}
	trying.Wait()
	if _, err := admin.Status(ctx, client.StatusQuery{}); err != nil {
		t.Errorf("status needs the root: %v", err)
	}
}

func TestChangesOfCredentialsThatOverlapAllHold(t *testing.T) {
	c := newCluster(t)
	// Each is signed by a regional that knows only the first record.
	own := c.r2.keyring()
	record := must(own.Authority.Sign(own.Trust))
	removal := trustChange{AdminToken: c.AdminToken, Revoke: "e9", Replaces: record}
	record, _ = removal.grant(own)
	rival, failure := trustChange{AdminToken: c.AdminToken, Renew: true, Replaces: record}.grant(own)
	if trust, _ := c.Authority.Root.Open(rival); failure != nil || len(trust.Revoked) != 1 {
		t.Errorf("a change undid the one that it replaces: %+v, %v", trust, failure)
	}

	for round := range 5 {
		name := fmt.Sprint("server_", round)
		tokens := make(chan string, len(c.boxes()))
		var adding sync.WaitGroup
		for _, b := range c.boxes() {
			admin := b.admin(c.AdminToken)
			adding.Go(func() {
				if token, err := admin.AddCredential(t.Context(), name); err == nil {
					tokens <- token
				}
			})
		}
		if adding.Wait(); len(tokens) > 1 {
			t.Fatalf("%d commands added %s, and only one token can be good", len(tokens), name)
		}
	}
}

func (b *box) keyring() *credentials {
	k, _, err := loadKeyring(&folder{dir: b.cfg.DataDir})
	return must(k, err).get()
}

func TestARevokedNameStaysRemoved(t *testing.T) {
	c := newCluster(t)
	admin := c.r1.admin(c.AdminToken)
	if err := admin.Revoke(t.Context(), "e1"); err != nil {
		t.Fatal(err)
	}
	if err := admin.SetStanding(t.Context(), "e1", member.Active); !hasCode(err, call.Conflict) {
		t.Errorf("reinstating a revoked edge gave %v", err)
	}
}
