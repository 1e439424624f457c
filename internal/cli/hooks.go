package cli

import (
	"github.com/spf13/cobra"

	"tagalong/internal/tools/operate"
)

func hooksFlag(cmd *cobra.Command, usage string) *operate.Hooks {
	answer := new(operate.Hooks)
	cmd.Flags().Func("hooks", usage, func(text string) (err error) {
		*answer, err = operate.ParseHooks(text)
		return err
	})
	return answer
}
