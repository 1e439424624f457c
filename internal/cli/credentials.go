package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/api/schema"
	"tagalong/internal/server"
	"tagalong/internal/strictjson"
	"tagalong/internal/tools/operate"
)

func init() {
	register(tokenCommand, playersCommand, credentialsCommand, rotateCommand, enrolCommand, revokeCommand, resetTokenCommand)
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
	aboveZero(cmd, "ttl")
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
		Short:   "Print or change how players log in and what they may do; close the game, or ban a player",
		Long:    "Print how players log in and what they may do, or change the settings that a JSON file names. The others stay; null stands for a setting's default.",
		Args:    operands(0, 1),
	}
	jsonFlag(cmd) // it prints nothing else
	cmd.AddCommand(lockoutCommands()...)
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		ctx := cmd.Context()
		if len(args) == 1 {
			update, err := readPlayers(cmd, args[0])
			if err != nil {
				return err
			}
			return cluster.ChangeOnce(ctx, func(a *client.Admin) error { return a.UpdatePlayers(ctx, update) })
		}
		settings, err := operate.Get(ctx, cluster, func(a *client.Admin) (client.Players, error) { return a.Players(ctx) })
		if err != nil {
			return err
		}
		return printJSON(cmd, settings)
	})
	return cmd
}

// readPlayers checks the file here, where its lines are known.
func readPlayers(cmd *cobra.Command, path string) (json.RawMessage, error) {
	text, err := readText(cmd, path)
	if err != nil {
		return nil, err
	}
	if err := strictjson.Decode(text, new(client.Players)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}

func credentialsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "credentials",
		GroupID: groupOperate,
		Short:   "List the cluster's tokens, or add one for a game's server or for metrics",
		Args:    operands(0, 0),
	}
	asJSON, t := jsonFlag(cmd), targetFlags(cmd)
	cmd.RunE = t.run(func(cmd *cobra.Command, cluster *operate.Cluster, _ []string) error {
		all, err := listCredentials(cmd.Context(), cluster)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, all)
		}
		rows := [][]any{{"NAME", "CHANGED"}}
		for _, c := range all {
			changed := "never"
			if !c.Changed.IsZero() {
				changed = c.Changed.Format(time.RFC3339)
			}
			rows = append(rows, []any{c.Name, changed})
		}
		return errors.Join(printTable(cmd, rows), warnOfOldCertificates(cmd, cluster))
	})
	cmd.AddCommand(&cobra.Command{
		Use:   "add server[_NAME]|metrics[_NAME]",
		Short: "Make a token and print it",
		Long: `Make a token and print it. No node keeps it, so it can't be shown again.

A server's token may call any method at any entry, and a metrics token may read /metrics and /v1/targets. Neither may do anything else.`,
		Example: `  tagalong credentials add server_shop
  tagalong credentials add metrics > /etc/prometheus/tagalong.token`,
		Args: operands(1, 1),
		RunE: t.run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
			token, err := operate.GetOnce(cmd.Context(), cluster, func(a *client.Admin) (string, error) { return a.AddCredential(cmd.Context(), args[0]) })
			if err != nil {
				return err
			}
			return printToken(cmd, token, "rotate "+args[0])
		}),
	}, &cobra.Command{
		Use:   "remove NAME",
		Short: "End a token that was added",
		Args:  operands(1, 1),
		RunE: t.run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
			return cluster.ChangeOnce(cmd.Context(), func(a *client.Admin) error { return a.RemoveCredential(cmd.Context(), args[0]) })
		}),
	})
	return cmd
}

func listCredentials(ctx context.Context, cluster *operate.Cluster) ([]client.Credential, error) {
	return operate.Get(ctx, cluster, func(a *client.Admin) ([]client.Credential, error) { return a.Credentials(ctx) })
}

func warnOfOldCertificates(cmd *cobra.Command, cluster *operate.Cluster) error {
	nodes, err := operate.Get(cmd.Context(), cluster, func(a *client.Admin) ([]string, error) { return a.OldCertificates(cmd.Context()) })
	for _, node := range nodes {
		cmd.PrintErrf("%s has missed a rotation: its old certificate is good until it is back, removed or revoked\n", printable(node))
	}
	return err
}

func rotateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:       "rotate admin|edge-join|regional-join|certificates|NAME",
		GroupID:   groupOperate,
		Short:     "Replace a token and print the new one, or replace every node's certificate",
		Long:      `Replace a token and print the new one, or replace every node's certificate. NAME is one that "tagalong credentials add" made.`,
		Args:      operands(1, 1),
		ValidArgs: []string{"admin", "edge-join", "regional-join", "certificates", "server", "metrics"},
	}
	t := targetFlags(cmd)
	cmd.RunE = t.run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		token, err := operate.GetOnce(cmd.Context(), cluster, func(a *client.Admin) (string, error) { return a.Rotate(cmd.Context(), args[0]) })
		if errors.Is(err, operate.ErrUnknownOutcome) && args[0] == "admin" {
			return fmt.Errorf("%w. If the old token has ended and you lack the new one, use `tagalong reset-admin-token`", err)
		}
		if err != nil {
			return err
		}
		if token == "" {
			return warnOfOldCertificates(cmd, cluster)
		}
		if args[0] != "admin" {
			return printToken(cmd, token, "rotate "+args[0])
		}
		if supervised := t.local(); supervised != nil {
			return errors.Join(printToken(cmd, token, "rotate admin"), supervised.AdoptToken(cmd.Context(), token))
		}
		return printToken(cmd, token, "reset-admin-token")
	})
	return cmd
}

func enrolCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "enrol EDGE",
		Aliases: []string{"enroll"},
		GroupID: groupOperate,
		Short:   "Print a join token that lets one edge in under this name, once",
		Long: `Print a join token that lets one edge in under this name, once. Start the node with it in $` + joinTokenVariable + `.

It ends the name's earlier token. A box that has lost its disk needs a new one.`,
		Args: operands(1, 1),
	}
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		token, err := operate.GetOnce(cmd.Context(), cluster, func(a *client.Admin) (string, error) { return a.Enrol(cmd.Context(), args[0]) })
		if err != nil {
			return err
		}
		return printToken(cmd, token, "enrol "+args[0])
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
		failure := cluster.Change(cmd.Context(), func(a *client.Admin) error { return a.Revoke(cmd.Context(), args[0]) })
		if refusal, ok := errors.AsType[*client.Error](failure); ok && !refusal.MaybeApplied { // otherwise the name may be revoked all the same
			return failure
		}
		all, err := listCredentials(cmd.Context(), cluster)
		for _, c := range all {
			if schema.IsLimited(c.Name) {
				printf(cmd, "%s may have seen this token: tagalong rotate %s\n", printable(args[0]), c.Name)
			}
		}
		return cmp.Or(failure, err)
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
			if err != nil {
				return err
			}
			return printToken(cmd, token, "reset-admin-token")
		},
	}
}
