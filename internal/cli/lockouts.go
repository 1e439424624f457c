package cli

import (
	"time"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/tools/operate"
)

// lockoutCommands are those of `players` that keep players out.
func lockoutCommands() []*cobra.Command {
	var closure client.Closure
	closeGame := lockoutCommand("close", "Refuse all players' calls; servers, timers and messages go on", operands(0, 0), "The game is closed.",
		func([]string, time.Time) client.LockoutChange { return client.LockoutChange{Close: &closure} })
	closeGame.Flags().StringVar(&closure.Message, "message", "", "the `text` that players are given")
	closeGame.Flags().StringSliceVar(&closure.Except, "except", nil, "the `IDs` of players who may still call, such as testers")

	var length time.Duration
	var reason string
	ban := lockoutCommand("ban ID...", "Refuse some players' calls", operands(1, -1), "Banned.", func(players []string, now time.Time) (change client.LockoutChange) {
		for _, player := range players {
			ban := client.Ban{Player: player, Reason: reason}
			if length > 0 {
				ban.Until = now.Add(length + time.Second).Truncate(time.Second).UTC()
			}
			change.Ban = append(change.Ban, ban)
		}
		return change
	})
	ban.Flags().DurationVar(&length, "for", 0, "end the ban after this `long`, such as 72h (default: never)")
	ban.Flags().StringVar(&reason, "reason", "", "the `text` that they are given")
	aboveZero(ban, "for")

	return []*cobra.Command{
		closeGame, ban, bansCommand(),
		lockoutCommand("open", "Let players in again, but for the banned", operands(0, 0), "The game is open.",
			func([]string, time.Time) client.LockoutChange { return client.LockoutChange{Open: true} }),
		lockoutCommand("unban ID...", "End some players' bans", operands(1, -1), "Not banned.",
			func(players []string, _ time.Time) client.LockoutChange { return client.LockoutChange{Unban: players} }),
	}
}

func lockoutCommand(use, short string, args cobra.PositionalArgs, done string, change func(operands []string, now time.Time) client.LockoutChange) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: args}
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, players []string) error {
		if err := checkUTF8(players); err != nil {
			return err
		}
		now, err := clusterTime(cmd, cluster, cmd.Flags().Changed("for"))
		if err != nil {
			return err
		}
		changed, err := operate.GetOnce(cmd.Context(), cluster, func(a *client.Admin) (client.Lockouts, error) {
			return a.ChangeLockouts(cmd.Context(), change(players, now))
		})
		if err == nil {
			warnOfUnaware(cmd, changed.Unaware)
			printf(cmd, "%s\n", done)
		}
		return err
	})
	return cmd
}

func bansCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "bans", Short: "List the bans, and say if the game is closed", Args: operands(0, 0)}
	asJSON := jsonFlag(cmd)
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, _ []string) error {
		now, err := operate.Get(cmd.Context(), cluster, func(a *client.Admin) (client.Lockouts, error) { return a.Lockouts(cmd.Context()) })
		if err != nil {
			return err
		} else if *asJSON {
			return printJSON(cmd, now)
		}
		if now.Closure != nil {
			printf(cmd, "The game is closed, with the message %q, to all but %q.\n", now.Closure.Message, now.Closure.Except)
		}
		rows := [][]any{{"PLAYER", "UNTIL", "REASON"}}
		for _, ban := range now.Bans {
			rows = append(rows, []any{ban.Player, formatTime(ban.Until), ban.Reason})
		}
		return printTable(cmd, rows)
	})
	return cmd
}
