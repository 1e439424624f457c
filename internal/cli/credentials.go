package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tagalong/client"
	"tagalong/internal/server"
	"tagalong/internal/tools/operate"
)

func init() {
	register(tokenCommand, playersCommand, rotateCommand, revokeCommand, resetTokenCommand)
}

func tokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "token PLAYER",
		GroupID: groupDevelop,
		Short:   "Mint a player's token, for development",
		Example: `  tagalong call inventory/alice list --token "$(tagalong token alice)"`,
		Args:    operands(1, 1),
	}
	asJSON := jsonFlag(cmd)
	ttl := cmd.Flags().Duration("ttl", time.Hour, "how long the token lasts")
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		token, err := operate.Get(cmd.Context(), cluster, func(a *client.Admin) (client.Token, error) { return a.MintToken(cmd.Context(), args[0], *ttl) })
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, token)
		}
		printf(cmd, "%s\n", token.Token)
		return nil
	})
	return cmd
}

func playersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "players [FILE]",
		GroupID: groupOperate,
		Short:   "Print how players log in and what they may do, or set it from a JSON file",
		Args:    operands(0, 1),
	}
	jsonFlag(cmd) // it prints nothing else
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		ctx := cmd.Context()
		if len(args) == 1 {
			settings, err := readPlayers(args[0])
			if err != nil {
				return err
			}
			return cluster.Do(ctx, func(a *client.Admin) error { return a.SetPlayers(ctx, settings) })
		}
		settings, err := operate.Get(ctx, cluster, func(a *client.Admin) (client.Players, error) { return a.Players(ctx) })
		if err != nil {
			return err
		}
		return printJSON(cmd, settings)
	})
	return cmd
}

func readPlayers(path string) (settings client.Players, err error) {
	file, err := os.Open(path)
	if err != nil {
		return settings, err
	}
	defer func() { _ = file.Close() }()
	decoder := json.NewDecoder(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&settings); err != nil {
		return settings, fmt.Errorf("%s: %w", path, err)
	}
	return settings, nil
}

func rotateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:       "rotate admin|edge-join|regional-join|certificates",
		GroupID:   groupOperate,
		Short:     "Replace a token and print the new one, or replace every node's certificate",
		Args:      operands(1, 1),
		ValidArgs: []string{"admin", "edge-join", "regional-join", "certificates"},
	}
	t := targetFlags(cmd)
	cmd.RunE = t.run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		token, err := cluster.Entry(cmd.Context()).Rotate(cmd.Context(), args[0])
		if err != nil || token == "" {
			return err
		}
		printf(cmd, "%s\n", token)
		if supervised := t.local(); supervised != nil && args[0] == "admin" {
			return supervised.AdoptToken(cmd.Context(), token)
		}
		return nil
	})
	return cmd
}

func revokeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke NODE", GroupID: groupOperate, Short: "Shut a stolen edge out for good, and repair its groups", Args: operands(1, 1)}
	t := targetFlags(cmd)
	cmd.ValidArgsFunction = t.completeNodes
	cmd.PreRunE = func(_ *cobra.Command, args []string) error {
		t.avoid = args[0] // it must not see the admin token
		return nil
	}
	cmd.RunE = t.run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		return cluster.Do(cmd.Context(), func(a *client.Admin) error { return a.Revoke(cmd.Context(), args[0]) })
	})
	return cmd
}

func resetTokenCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "reset-admin-token DATA",
		GroupID: groupOperate,
		Short:   "Replace a lost admin token, in the folder of a stopped regional",
		Long:    "Replace a lost admin token, in the data folder of a stopped regional, and print the new one. It works once that node runs again.",
		Args:    operands(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			token, err := server.ResetAdminToken(args[0])
			if err == nil {
				printf(cmd, "%s\n", token)
			}
			return err
		},
	}
}
