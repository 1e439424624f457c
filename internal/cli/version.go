package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"tagalong/internal/version"
)

func init() { register(versionCommand) }

func versionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "version", Short: "Print this binary's version", Args: operands(0, 0)}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		platform := runtime.GOOS + "/" + runtime.GOARCH
		if *asJSON {
			return printJSON(cmd, map[string]string{"version": version.String(), "go": runtime.Version(), "platform": platform})
		}
		printf(cmd, "tagalong %s (%s, %s)\n", version.String(), runtime.Version(), platform)
		return nil
	}
	return cmd
}
