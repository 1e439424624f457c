package server

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
)

func TestANodeThatRestartsInACutTakesPlayersTokens(t *testing.T) {
	c := newCluster(t)
	token := must(c.r1.admin(c.AdminToken).MintToken(t.Context(), "ann", time.Hour)).Token
	accepted := func() error { // and so gets as far as the method
		if _, err := c.e1.admin(token).Call(t.Context(), client.Request{Function: "presence", Group: "park", Method: "$none"}); !hasCode(err, call.NotFound) {
			return err
		}
		return nil
	}
	eventually(t, accepted)
	c.leaveBehind(c.e1, func(*client.Admin) error { return nil })
	eventually(t, accepted)
}

func TestTheUptimeCarriesTheTimeOnlyWithinABoot(t *testing.T) {
	file := filepath.Join(t.TempDir(), "boot")
	opened := func() *uptimeClock {
		c := new(uptimeClock)
		c.open(file)
		return c
	}
	first, then := opened(), time.Now().Add(48*time.Hour)
	first.follow(func() (_, _ time.Time) { return then, then })
	first.close()
	if got := opened().now(); got.Sub(then).Abs() > time.Hour {
		t.Errorf("the next run has %v, want %v", got, then)
	}
	saved, ofAnotherBoot := must(os.ReadFile(file)), (&uptimeClock{bootID: []byte("another")}).record(then)
	flipped := slices.Clone(saved)
	flipped[5] ^= 1
	for _, text := range [][]byte{ofAnotherBoot, flipped, saved[:len(saved)-1], saved[:7], nil} {
		if err := os.WriteFile(file, text, 0o600); err != nil || !opened().now().IsZero() {
			t.Errorf("%q gives %v, %v", text, opened().now(), err)
		}
	}
}
