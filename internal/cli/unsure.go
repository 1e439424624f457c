package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"tagalong/internal/tools/operate"
)

func unsureFlag(cmd *cobra.Command) *operate.Unsure {
	answer := new(operate.Unsure)
	cmd.Flags().Func("unsure", "for state that may or may not need a migration: `migrate|keep` it", func(text string) error {
		if *answer = operate.Unsure(text); *answer != operate.Migrate && *answer != operate.Keep {
			return errors.New("give migrate or keep")
		}
		return nil
	})
	return answer
}
