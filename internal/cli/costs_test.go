package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"tagalong/internal/function"
	"tagalong/internal/tools/operate"
)

func TestCostsNameAMethodThatGrowsWithItsGroup(t *testing.T) {
	var out strings.Builder
	cmd := new(cobra.Command)
	cmd.SetOut(&out)
	onTwoNodes := function.Cost{Runs: 1, MostScanned: 3400}.Plus(function.Cost{Runs: 1, MostScanned: 12})
	err := printCosts(cmd, []operate.MethodCost{
		{Function: "presence", Method: "everyone", Cost: onTwoNodes},
		{Function: "inventory", Method: "list", Cost: function.Cost{Runs: 1, MostScanned: 20}},
	}, false)
	said := out.String()
	if err != nil || !strings.Contains(said, "presence.everyone costs more as its group grows: one run scanned 3400 keys") ||
		!strings.Contains(said, "Nearest") || strings.Contains(said, "inventory.list") {
		t.Errorf("%v: %s", err, said)
	}
}
