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

func TestAPlayersMessagesCountTowardsItsNewGroups(t *testing.T) {
	t.Parallel()
	c, dir := localtest.Up(t, "near-0"), t.TempDir()
	if r := localtest.Run(t, "init", dir); r.Code != 0 {
		t.Fatal(r)
	}
	if err := os.WriteFile(filepath.Join(dir, "main.go"), []byte(`package main

import "tagalong/guest"

var _ = guest.Define("chat", guest.Strict).
	Write("greet", guest.OwnPlayer, func(c *guest.Call) ([]byte, error) { c.Send("chat", string(c.Argument()), "hear", nil); return nil, nil }).
	Write("hear", guest.NoPlayers, func(*guest.Call) ([]byte, error) { return nil, nil })

func main() {}
`), 0o600); err != nil {
		t.Fatal(err)
	}
	c.Must("deploy", dir, "--name", "chat")
	eve := "Bearer " + strings.TrimSpace(c.Must("token", "eve"))
	knownbug.Shows(t, "messages-create-groups-for-free", func() error {
		for stranger := 0; stranger < 150; {
			r := c.Call(c.Names()[0], "chat/eve", "greet", fmt.Sprint(stranger), "Authorization", eve)
			switch {
			case r.Failure() == nil:
				stranger++
			case strings.Contains(string(r.Body), "groups"):
				return nil
			case !r.Transient():
				t.Fatal(r)
			}
		}
		return errors.New("a player has sent to three times as many new groups as it may create")
	})
}
