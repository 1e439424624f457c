package cli

import (
	"github.com/spf13/cobra"

	"tagalong/internal/tools/project/kit"
)

func init() { register(kitCommand) }

// kitCommand is the other half of a TypeScript scaffold's sdk/test.ts.
func kitCommand() *cobra.Command {
	return &cobra.Command{
		Use: "kit CACHE", Short: "Serve the test kit for scripts on standard input and output", Hidden: true, Args: operands(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return kit.Serve(cmd.Context(), args[0], cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
}
