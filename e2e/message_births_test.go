package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tagalong/internal/knownbug"
	"tagalong/internal/tools/localtest"
)

const greeter = `package main

import (
	"strings"
	"time"

	"tagalong/guest"
)

var _ = guest.Define("chat", guest.Strict).
	Write("greet", guest.OwnPlayer, greet).
	Write("greetLater", guest.OwnPlayer, func(c *guest.Call) ([]byte, error) { c.Send("chat", "hall", "greet", c.Argument()); return nil, nil }).
	Write("greetByTimer", guest.OwnPlayer, greetAfter(time.Millisecond)).
	Write("greetTomorrow", guest.OwnPlayer, greetAfter(24*time.Hour)).
	Write("hear", guest.NoPlayers, func(*guest.Call) ([]byte, error) { return nil, nil })

func greet(c *guest.Call) ([]byte, error) {
	for _, name := range strings.Fields(string(c.Argument())) {
		c.Send("chat", name, "hear", nil)
	}
	return nil, nil
}

func greetAfter(wait time.Duration) func(*guest.Call) ([]byte, error) {
	return func(c *guest.Call) ([]byte, error) {
		c.After(string(c.Argument()), wait, "greet", c.Argument())
		return nil, nil
	}
}

func main() {}
`

func TestAPlayersMessagesCountTowardsItsNewGroups(t *testing.T) {
	t.Parallel()
	c, dir := localtest.Up(t, "near-0"), t.TempDir()
	if r := localtest.Run(t, "init", dir); r.Code != 0 {
		t.Fatal(r)
	}
	if err := os.WriteFile(filepath.Join(dir, "main.go"), []byte(greeter), 0o600); err != nil {
		t.Fatal(err)
	}
	c.Must("deploy", dir, "--name", "chat")
	tokens := map[string]string{}
	for _, player := range []string{"eve", "bob", "mallory", "ann", "trudy"} {
		tokens[player] = "Bearer " + strings.TrimSpace(c.Must("token", player))
	}
	served := func(player, method, names string) bool {
		for {
			r := c.Call(c.Names()[0], "chat/"+player, method, names, "Authorization", tokens[player])
			switch {
			case r.Failure() == nil:
				return true
			case strings.Contains(string(r.Body), "groups"):
				return false
			case !r.Transient():
				t.Fatal(r)
			}
		}
	}
	meetsLimit := func(player, method string) (greeted []string, _ error) {
		for i := range 150 {
			name := fmt.Sprint(player, i)
			if !served(player, method, name) {
				return greeted, nil
			}
			greeted = append(greeted, name)
		}
		return nil, errors.New("a player has sent to three times as many new groups as it may create")
	}
	await := func(names []string) {
		for _, name := range names {
			localtest.Eventually(t, func() error {
				return c.Do(c.Names()[0], "GET", "/v1/groups/chat/"+name, "").Failure()
			})
		}
	}

	strangers, err := meetsLimit("eve", "greet")
	if err != nil || len(strangers) < 50 {
		t.Fatalf("%d calls were served: %v", len(strangers), err)
	}
	await(strangers)

	var guild []string
	for i := range 100 {
		guild = append(guild, fmt.Sprint("member", i))
	}
	if !served("bob", "greet", strings.Join(guild, " ")) {
		t.Fatal("a call that sends to more groups than the burst can never be made")
	}
	await(guild)
	if !served("eve", "greet", strings.Join(guild, " ")) {
		t.Error("a player past its allowance can't send to groups that exist")
	}

	for _, method := range []string{"greetLater", "greetByTimer"} {
		born := 0
		for ; served("mallory", method, fmt.Sprint(method, born)); born++ {
			if await([]string{fmt.Sprint(method, born)}); born == 150 {
				t.Fatalf("by %s, a player has created three times as many groups as it may", method)
			}
		}
		if born < 50 {
			t.Errorf("by %s, a player could create only %d groups", method, born)
		}
	}
	if !served("mallory", "greet", guild[0]) {
		t.Error("a player has lost the use of another method")
	}

	var crowd []string
	for i := range 100 {
		crowd = append(crowd, fmt.Sprint("guest", i))
	}
	for range 2 {
		if !served("ann", "greetLater", strings.Join(crowd, " ")) {
			t.Error("one broadcast has used up a player's allowance")
		}
		await(crowd)
	}

	knownbug.Shows(t, "later-runs-create-groups-for-free", func() error {
		_, err := meetsLimit("trudy", "greetTomorrow")
		return err
	})
}
