// Package cli is the tagalong command: one file for each command or family of commands, and no logic of its own.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// The sections of the root's help, for a command's GroupID.
const (
	groupRun     = "run"
	groupDevelop = "develop"
	groupOperate = "operate"
	groupTest    = "test"
)

// commands is filled by each command's file, through register.
var commands []func() *cobra.Command

func register(constructors ...func() *cobra.Command) { commands = append(commands, constructors...) }

// Main runs the command line and gives its exit code. SIGINT and SIGTERM cancel the command's context; a second one ends the process.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	root, out := newRoot(), &output{to: os.Stdout}
	root.SetOut(out)
	err, code := root.ExecuteContext(ctx), 0
	if err = out.addFailure(err); err != nil {
		root.PrintErrln("tagalong:", inert(err.Error()))
		code = 1
	}
	flushStderr(root)
	return code
}

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:   "tagalong",
		Short: "Run sandboxed functions next to moving users, with their state replicated beside them",
		Example: `  tagalong demo
  tagalong up
  tagalong call inventory/alice grant '{"item":"lantern","n":1}'`,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(usageError)
	root.AddGroup(
		&cobra.Group{ID: groupRun, Title: "Run a cluster:"},
		&cobra.Group{ID: groupDevelop, Title: "Write functions:"},
		&cobra.Group{ID: groupOperate, Title: "Operate:"},
		&cobra.Group{ID: groupTest, Title: "Test:"},
	)
	for _, command := range commands {
		root.AddCommand(command())
	}
	return root
}

func usageError(cmd *cobra.Command, err error) error {
	return fmt.Errorf("%w\nusage: %s\nsee %s --help", err, cmd.UseLine(), cmd.CommandPath())
}

// operands accepts from least to most operands; a negative most is no limit.
func operands(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		switch {
		case len(args) < least:
			return usageError(cmd, fmt.Errorf("%s is missing an operand", cmd.Name()))
		case most >= 0 && len(args) > most:
			return usageError(cmd, fmt.Errorf("unexpected operand %q", args[most]))
		}
		return nil
	}
}

// unlessInterrupted is for commands that run until a signal, which is then no failure.
func unlessInterrupted(cmd *cobra.Command, err error) error {
	if cmd.Context().Err() != nil && errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}
