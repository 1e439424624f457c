package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/tools/operate"
	"tagalong/internal/tools/project"
)

func init() { register(initCommand, rollbackCommand, logsCommand) }

func initCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "init DIR", GroupID: groupDevelop, Short: "Make a new function, ready to deploy", Args: operands(1, 1)}
	typescript := cmd.Flags().Bool("typescript", false, "write it in TypeScript, not Go")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		scaffold := project.Init
		if *typescript {
			scaffold = project.InitTypeScript
		}
		if err := scaffold(args[0]); err != nil {
			return err
		}
		printf(cmd, "Made a function in %s. Ship it with: tagalong deploy %s\n", args[0], args[0])
		return nil
	}
	return cmd
}

func printDeployment(cmd *cobra.Command, d client.Deployment, asJSON bool) error {
	if d.Manifest.LocalWrites && d.Manifest.LocalKeys == "" {
		cmd.PrintErrf("Warning: %q declares LocalWrites, which no longer lets a cut-off site take writes. Declare LocalKeys with the prefix of the keys that it may write\n", d.Name)
	}
	if asJSON {
		return printJSON(cmd, d)
	}
	printf(cmd, "%s is at version %d: %s, with %s%s\n", d.Name, d.Version, d.Manifest.Level, methodNames(d), stageOf(d))
	return nil
}

func rollbackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "rollback FUNCTION [VERSION]",
		GroupID: groupDevelop,
		Short:   "Deploy an earlier version's code again",
		Long: `Deploy an earlier version's code as the next version. State is kept. By default it is the code before the current,
and a second rollback goes further back. Code that was rolled back comes back only by its number.`,
		Args: operands(1, 2),
	}
	asJSON := jsonFlag(cmd)
	all := cmd.Flags().Bool("all", false, "also roll back the other functions of its module, in the same write")
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) (err error) {
		if *all && len(args) == 2 {
			return usageError(cmd, errors.New("--all takes no version: each function has its own"))
		} else if *all {
			deployed, err := cluster.RollbackModule(cmd.Context(), args[0])
			return cmp.Or(err, printRelease(cmd, deployed, *asJSON))
		}
		var version uint64
		if len(args) == 2 {
			if version, err = strconv.ParseUint(args[1], 10, 64); err != nil || version == 0 {
				return usageError(cmd, fmt.Errorf("%q is not a version: they count from 1", args[1]))
			}
		}
		deployed, err := cluster.Rollback(cmd.Context(), args[0], version)
		if err != nil {
			return err
		}
		return printRelease(cmd, []client.Deployment{deployed}, *asJSON)
	})
	return cmd
}

func printRelease(cmd *cobra.Command, deployed []client.Deployment, asJSON bool) (err error) {
	for _, d := range deployed {
		warnIfUnaware(cmd, d)
		err = cmp.Or(err, printDeployment(cmd, d, asJSON))
	}
	if len(deployed) > 0 && len(deployed[0].Left) > 0 { // no error, for the reason that warnIfUnaware gives
		cmd.PrintErrf("Warning: %q came with that release, and went live for everyone. With no earlier code to go back to, it still runs there. To stop that, deploy code that refuses, with --export\n", deployed[0].Left)
	}
	return err
}

func logsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "logs FUNCTION[/GROUP]", GroupID: groupDevelop, Short: "Print what a function logged, wherever it ran", Args: operands(1, 1)}
	asJSON := jsonFlag(cmd)
	follow := cmd.Flags().BoolP("follow", "f", false, "keep printing new lines")
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		g, _ := parseGroup(args[0])
		ctx, stop := context.WithCancel(cmd.Context())
		defer stop()
		var unprinted error
		err := cluster.Logs(ctx, g.Function, client.LogQuery{Group: g.Name, Follow: *follow}, func(line client.LogLine) {
			switch {
			case len(line.Silent) > 0:
				cmd.PrintErr(formatLogLine(line))
			case *asJSON:
				unprinted = jsonTo(cmd.OutOrStdout()).Encode(line)
			default:
				_, unprinted = io.WriteString(cmd.OutOrStdout(), formatLogLine(line))
			}
			if unprinted != nil {
				stop()
			}
		})
		return cmp.Or(unprinted, err)
	})
	return cmd
}

func formatLogLine(line client.LogLine) string {
	if len(line.Silent) > 0 {
		return fmt.Sprintf("Warning: %s did not answer, so any lines that were logged there are missing\n", printable(strings.Join(line.Silent, ", ")))
	}
	var lines []byte
	run := ""
	if line.Version != 0 {
		run = "  [" + strings.TrimSuffix(fmt.Sprintf("v%d%s, %s, %s", line.Version, map[bool]string{true: " staged"}[line.Staged], printable(line.Caller), printable(line.RequestID)), ", ") + "]"
	}
	for text := range strings.SplitSeq(strings.TrimSuffix(line.Text, "\n"), "\n") {
		lines = fmt.Appendf(lines, "%s %s %s %s: %s%s\n", line.Time.Local().Format("15:04:05.000"), printable(line.Node),
			printable(line.String()), printable(line.Method), printable(strings.ReplaceAll(text, "\t", "    ")), run)
	}
	return string(lines)
}
