package cli

import (
	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"tagalong/internal/tools/project/bindings"
)

func init() { register(bindingsCommand) }

func bindingsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "bindings DIR --csharp FILE",
		GroupID: groupDevelop,
		Short:   "Write typed C# classes that call a TypeScript function",
		Long: `Write a C# class for each function that DIR/main.ts exports, with a method for each of its own, and classes for
their arguments and results. It needs Node, and the packages that "npm install" puts in DIR.`,
		Example: "  tagalong bindings lanterns --csharp Assets/Lanterns.cs",
		Args:    operands(1, 1),
	}
	file := cmd.Flags().String("csharp", "", "the `file` to write")
	namespace := cmd.Flags().String("namespace", "Functions", "the classes' `namespace`")
	_ = cmd.MarkFlagRequired("csharp")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		functions, err := bindings.Describe(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		code, err := bindings.CSharp(functions, *namespace)
		if err != nil {
			return err
		}
		return renameio.WriteFile(*file, code, 0o644)
	}
	return cmd
}
