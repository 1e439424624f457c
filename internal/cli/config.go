package cli

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/tools/operate"
)

func init() { register(configCommand) }

func configCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "config", GroupID: groupOperate, Short: "Show or change the values that any call can read, with no deploy", Args: operands(0, 0)}
	asJSON := jsonFlag(cmd)
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, _ []string) error {
		config, err := operate.Get(cmd.Context(), cluster, func(a *client.Admin) (client.GameConfig, error) { return a.GameConfig(cmd.Context()) })
		if err != nil {
			return err
		}
		return printConfig(cmd, config, slices.Sorted(maps.Keys(config.Config)), *asJSON)
	})
	cmd.AddCommand(setConfigCommand(), unsetConfigCommand())
	return cmd
}

func setConfigCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "set NAME VALUE", Short: "Give a name a value, which is JSON, at once or for a time", Args: operands(2, 2),
		Long: `Give a name a value, which is JSON; - reads it from standard input. Without dates it takes effect at once, and ends any dated
value that has begun. With dates it holds between them, over the name's other values.

A TIME is 18:00 or "2030-12-24 18:00" in this machine's zone, 2030-12-24T18:00:00Z, or +90m.`,
		Example: "  tagalong config set xpFactor 1\n  tagalong config set xpFactor 2 --from 18:00 --until 20:00\n  tagalong config set greeting '\"Hello\"'\n  tagalong config set -- drift -3",
	}
	from := cmd.Flags().String("from", "", "the `TIME` at which it begins")
	until := cmd.Flags().String("until", "", "the `TIME` at which it ends; a time of day or a length counts on from --from")
	asJSON := jsonFlag(cmd)
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) (err error) {
		v := client.ConfigValue{Value: []byte(args[1])}
		if args[1] == "-" {
			if v.Value, err = readText(cmd, "-"); err != nil {
				return err
			}
		}
		if !json.Valid(v.Value) {
			return fmt.Errorf(`the value must be JSON, such as true, 2.5, '"text"' or '{"a":1}', and %.100q is not`, v.Value)
		}
		after, err := clusterTime(cmd, cluster, *from != "" || *until != "")
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("from") {
			if v.From, err = parseTime(*from, after); err != nil {
				return usageError(cmd, fmt.Errorf("--from: %w", err))
			}
			after = v.From
		}
		if cmd.Flags().Changed("until") {
			if v.Until, err = parseTime(*until, after); err != nil {
				return usageError(cmd, fmt.Errorf("--until: %w", err))
			}
			if _, err := time.Parse(timeOfDay, *until); err == nil && !v.Until.After(after) {
				v.Until = v.Until.AddDate(0, 0, 1)
			}
		}
		return changeConfig(cmd, cluster, client.ConfigChange{Set: []client.NamedValue{{Name: args[0], ConfigValue: v}}}, args[:1], *asJSON)
	})
	return cmd
}

func unsetConfigCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "unset NAME...", Short: "Remove names, with all their dated values", Args: operands(1, -1)}
	asJSON := jsonFlag(cmd)
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, names []string) error {
		return changeConfig(cmd, cluster, client.ConfigChange{Unset: names}, nil, *asJSON)
	})
	return cmd
}

func changeConfig(cmd *cobra.Command, cluster *operate.Cluster, change client.ConfigChange, shown []string, asJSON bool) error {
	if err := checkUTF8(slices.Concat(shown, change.Unset)); err != nil {
		return err
	}
	config, err := operate.GetOnce(cmd.Context(), cluster, func(a *client.Admin) (client.GameConfig, error) { return a.ChangeGameConfig(cmd.Context(), change) })
	if err != nil {
		return err
	}
	warnOfUnaware(cmd, config.Unaware)
	if len(shown) == 0 && !asJSON {
		return nil
	}
	return printConfig(cmd, config, shown, asJSON)
}

// checkUTF8 refuses a name that JSON would turn into another.
func checkUTF8(names []string) error {
	for _, name := range names {
		if !utf8.ValidString(name) {
			return fmt.Errorf("%q is not UTF-8", name)
		}
	}
	return nil
}

func warnOfUnaware(cmd *cobra.Command, nodes []string) {
	if len(nodes) > 0 {
		cmd.PrintErrf("Warning: %s may not have heard. Each goes on as before until it reaches another node\n", printable(strings.Join(nodes, ", ")))
	}
}

func printConfig(cmd *cobra.Command, config client.GameConfig, names []string, asJSON bool) error {
	if asJSON {
		return printJSON(cmd, config)
	}
	if len(names) == 0 {
		printf(cmd, "No config is set.\n")
		return nil
	}
	rows := [][]any{{"NAME", "NOW", "FROM", "UNTIL", "VALUE"}}
	for _, name := range names {
		values, holding := config.Config[name], -1
		for i, v := range values {
			if v.Begun(config.Time) && !v.Ended(config.Time) {
				holding = i
			}
		}
		for i, v := range values {
			rows = append(rows, []any{name, map[bool]string{true: "yes", false: "no"}[i == holding], formatTime(v.From), formatTime(v.Until), string(v.Value)})
		}
	}
	return printTable(cmd, rows)
}

func formatTime(at time.Time) string {
	if at.IsZero() {
		return "-"
	}
	return at.Local().Format("2006-01-02 15:04:05 MST")
}

const timeOfDay = "15:04"

// parseTime takes a length from some time, and a time of day as on that time's day.
func parseTime(text string, base time.Time) (time.Time, error) {
	if length, err := time.ParseDuration(text); err == nil && strings.HasPrefix(text, "+") {
		return base.Add(length), nil
	}
	if _, err := time.Parse(timeOfDay, text); err == nil {
		text = base.Local().Format(time.DateOnly) + " " + text
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", time.DateTime, "2006-01-02 15:04", time.DateOnly} {
		if at, err := time.ParseInLocation(layout, text, time.Local); err == nil {
			return at, nil
		}
	}
	return time.Time{}, fmt.Errorf(`%q is not a time such as 18:00, "2030-12-24 18:00", 2030-12-24T18:00:00Z or +90m`, text)
}

// clusterTime gives the time that a length counts from, if one is needed. This machine's clock may be far from that.
func clusterTime(cmd *cobra.Command, cluster *operate.Cluster, needed bool) (time.Time, error) {
	if !needed {
		return time.Time{}, nil
	}
	return operate.Get(cmd.Context(), cluster, func(a *client.Admin) (time.Time, error) { return a.Now(cmd.Context()) })
}
