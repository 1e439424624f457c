package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

// writeEdition makes a folder define a bag and a shop, which answer with their edition. Those of the edition "bad" crash when asked to buy.
func writeEdition(t *testing.T, dir, edition, more string) {
	t.Helper()
	source := `package main
import (
	"tagalong/guest"
)
func main() {}
const edition = "` + edition + `"
func which(c *guest.Call) ([]byte, error) { return []byte("\"" + edition + "\""), nil }
func define(name string) *guest.Function {
	return guest.Define(name, guest.Strict).Read("which", guest.NoPlayers, which).Write("buy", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
		if c.Add("bought", 1); edition == "bad" {
			panic("no such ware")
		}
		return which(c)
	})
}
var _, _ = define("bag"), define("shop")` + more
	if err := os.WriteFile(filepath.Join(dir, "main.go"), []byte(source), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestAReleaseIsStaged(t *testing.T) {
	const players, gift = 24, `.Read("gift", guest.NoPlayers, which)`
	c, source := up(t), scaffold(t, "backend")
	deploy := func(edition, more string, flags ...string) localtest.Result {
		writeEdition(t, source, edition, more)
		return c.Run(append([]string{"deploy", source}, flags...)...)
	}
	// having lists the players who get an edition, from both functions and at any entry.
	having := func(c *localtest.Cluster, edition string) (found []string) {
		t.Helper()
		for i := range players {
			player := fmt.Sprint("p", i)
			bag, shop := c.MustCall("e1", "bag/"+player, "which", "").Body, c.MustCall("e2", "shop/"+player+"/cart", "which", "").Body
			if bag != shop {
				t.Fatalf("%s gets %s and %s", player, bag, shop)
			} else if strings.Contains(bag, edition) {
				found = append(found, player)
			}
		}
		return found
	}
	wantAll := func(c *localtest.Cluster, edition string) {
		t.Helper()
		if found := having(c, edition); len(found) != players {
			t.Fatalf("only %s get %s", found, edition)
		}
	}
	deploy("first", "")
	deploy("second", "")
	wantFailure(t, deploy("bad", "", "--share", "1"), "with its sign")
	wantFailure(t, deploy("bad", `.Migration("step", func(*guest.Call) error { return nil })`, "--share", "50%"), "changes the migrations")
	wantAll(c, "second")

	c.Fault("kill", "e4")
	wantMatch(t, deploy("bad", gift, "--share", "50%").Stdout, `shop is at version 3: .*; new code is staged for 50%`)
	staged := having(c, "bad")
	if len(staged) == 0 || len(staged) == players {
		t.Fatalf("%s get the staged code", staged)
	}
	for i := range players {
		player := fmt.Sprint("p", i)
		buy, gift := c.Insist("e1", "shop/"+player, "buy", ""), c.Insist("e3", "shop/"+player, "gift", "")
		if is := slices.Contains(staged, player); (buy.Status == 422) != is || (gift.Status == 404) == is {
			t.Errorf("%s gets %v and %v", player, buy, gift)
		}
	}
	r := c.Run("rollout", "--player", staged[0])
	wantMatch(t, r.Stdout, `(?s)staged for 50%, with `+staged[0]+`\n.*shop.buy +[1-9]\d* +0 +0 +\d+ +\d+ \(100%\) +0`)
	wantMatch(t, r.Stderr, "e4 did not answer")
	wantMatch(t, c.Must("status"), `(?s)shop.buy crashes: \d+ runs of the staged code of version 3.*rollout withdraw shop`)
	for _, share := range []string{"51%", "52%", "53%", "54%"} {
		c.Must("rollout", "set", share)
		having(c, "bad")
	}
	wantMatch(t, c.Must("rollout"), `shop.buy +[1-9]\d* +0 +0 +\d+ +\d+ \(100%\) +0`)
	wantMatch(t, c.Must("status"), `shop.buy crashes: \d+ runs of the staged code of version 7`)
	c.Must("rollout", "withdraw")
	if status := c.Must("status"); strings.Contains(status, "shop.buy crashes") {
		t.Errorf("code that is withdrawn is still named: %s", status)
	}
	wantAll(c, "second")
	wantFailure(t, c.Run("rollout", "set", "10%"), "nothing is staged")

	deploy("third", gift, "--share", "50%")
	staged = having(c, "third")
	c.Fault("start", "e4")
	awaitHealth(c)
	c.Must("rollout", "set", "75%")
	c.Fault("kill", "e3")
	c.Fault("start", "e3")
	awaitHealth(c)
	wantMatch(t, c.Run("rollout").Stderr, "e3.* started since the stage began")
	wider := having(c, "third")
	for _, player := range staged {
		if c.Move("bag/"+player, "e4"); !slices.Contains(wider, player) || !strings.Contains(c.MustCall("e4", "bag/"+player, "buy", "").Body, "third") {
			t.Errorf("%s has lost the staged code", player)
		}
	}
	file := filepath.Join(t.TempDir(), "backup")
	c.Must("backup", file)
	c.Must("rollout", "set", "100%")
	wantAll(c, "third")
	for _, edition := range []string{"second", "first"} {
		c.Must("rollback", "shop", "--all")
		wantAll(c, edition)
	}
	wantFailure(t, c.Run("rollback", "shop"), "only by its number")

	fresh := localtest.Up(t, "")
	fresh.Must("restore", file)
	wantAll(fresh, "second")
}

func TestABadReleaseIsShownForWhatItIs(t *testing.T) {
	const hoards = `.Write("hoard", guest.NoPlayers, func(c *guest.Call) ([]byte, error) {
	for _, key := range "abcdefghijkl" {
		c.Put(string(c.Argument())+string(key), make([]byte, 250_000))
	}
	return nil, nil
})
var _ = define("gifts")`
	c, source := up(t), scaffold(t, "backend")
	writeEdition(t, source, "first", "")
	c.Must("deploy", source)
	writeEdition(t, source, "second", hoards)
	c.Must("deploy", source, "--share", "99.999%")
	for i, want := range []int{200, 200, 422, 422} { // until the group is full
		if got := c.Insist("e1", "shop/ann", "hoard", fmt.Sprint(i)); got.Status != want {
			t.Fatalf("write %d gets %v", i, got)
		}
	}
	wantMatch(t, c.Must("rollout"), `shop.hoard +0 +0 +0 +\d+ +[2-9] \(`)
	wantMatch(t, c.Must("status"), `shop.hoard crashes: .* would grow`)

	const left = `\["gifts"\] came with that release`
	wantMatch(t, c.Run("rollout", "withdraw").Stderr, left)
	c.Must("deploy", source)
	wantMatch(t, c.Run("rollback", "shop", "--all").Stderr, left)
}
