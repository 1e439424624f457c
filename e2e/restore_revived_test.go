package e2e

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/tools/localtest"
)

// awaitNoGroups waits until the directory has heard of the end of all a function's groups.
func awaitNoGroups(t *testing.T, c *localtest.Cluster, function string) {
	localtest.Eventually(t, func() error {
		if listed := strings.TrimSpace(c.Must("list", function)); listed != "" {
			return errors.New("the directory still lists " + listed)
		}
		return nil
	})
}

func TestARestoreEndsARevivedGroupThatItsBackupLacks(t *testing.T) {
	c, old, latest := up(t), filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "latest")
	deployTrade(t, c)
	c.Must("call", "trade/closed", "poke")
	c.Must("backup", old)
	c.Must("call", "trade/closed", "close")
	awaitNoGroups(t, c, "trade")
	c.Must("backup", latest)
	c.Must("restore", old, "--overwrite", "--revive")

	out := c.Must("restore", latest, "--overwrite")
	wantFailure(t, c.Run("call", "trade/closed", "poke"), "deleted")
	if !strings.Contains(out, "trade/closed") {
		t.Errorf("the group isn't named: %s", out)
	}
	c.Must("restore", old, "--overwrite", "--revive")
	if got := strings.TrimSpace(c.Must("call", "trade/closed", "poke")); got != "2" {
		t.Errorf("it holds %s after the old backup's second restore", got)
	}
}

func TestEachRunOfARestoreNamesTheGroupsRevivedSinceItsBackup(t *testing.T) {
	c, file := backUpAPayment(t)
	wantRevived := func(want ...call.Group) {
		t.Helper()
		if got := decode[struct{ Revived []call.Group }](t, c.Must("restore", file, "--overwrite", "--revive", "--json")).Revived; !slices.Equal(got, want) {
			t.Errorf("it names %v as revived, not %v", got, want)
		}
	}
	ann := call.Group{Function: "wallet", Name: "ann"}
	c.Must("delete", ann.String())
	wantRevived(ann)
	wantRevived(ann) // the first run's report may never have been printed
	c.Must("backup", file)
	wantRevived()
}

func TestARefusedRestoreNamesTheMessagesThatItWouldLose(t *testing.T) {
	c, file := backUpAPayment(t)
	c.MustCall("e1", "wallet/escrow", "pay", "bob")
	awaitWallet(t, c, "wallet/bob", "20")
	wallet := func(name string) call.Group { return call.Group{Function: "wallet", Name: name} }
	for _, name := range []string{"ann", "escrow", "bob"} {
		c.Must("delete", wallet(name).String())
	}
	awaitNoGroups(t, c, "wallet")

	refused := c.Run("restore", file, "--json")
	wantFailure(t, refused, `from "wallet/ann" to "wallet/bob"`)
	type debt struct{ From, To call.Group }
	report := decode[struct {
		Lost []debt `json:"lost_messages"`
	}](t, refused.Stdout)
	if want := []debt{{wallet("ann"), wallet("bob")}, {wallet("escrow"), wallet("bob")}}; !slices.Equal(report.Lost, want) {
		t.Errorf("it names %v, not %v", report.Lost, want)
	}
	awaitNoGroups(t, c, "wallet")
}
