package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"tagalong/internal/server"
	"tagalong/internal/version"
)

func init() { register(versionCommand) }

func versionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "version", Short: "Print this binary's version, and those of its messages and its data", Args: operands(0, 0)}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		platform := runtime.GOOS + "/" + runtime.GOARCH
		if *asJSON {
			return printJSON(cmd, map[string]any{
				"version": version.String(), "go": runtime.Version(), "platform": platform, "wire": server.WireVersion, "disk": server.DiskFormat,
			})
		}
		printf(cmd, "tagalong %s (%s, %s, wire %d, disk %d)\n", version.String(), runtime.Version(), platform, server.WireVersion, server.DiskFormat)
		return nil
	}
	return cmd
}
