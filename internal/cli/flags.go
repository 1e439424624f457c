package cli

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// aboveZero has numeric flags refuse zero and less. It is for those whose zero, further in, stands for "not given".
func aboveZero(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		flag := cmd.Flags().Lookup(name)
		if flag.Value = (positive{flag.Value}); isZero(flag.DefValue) {
			flag.DefValue = "0" // which the help leaves out
		}
	}
}

type positive struct{ pflag.Value }

// Set implements pflag.Value.
func (p positive) Set(text string) error {
	if err := p.Value.Set(text); err != nil {
		return err
	}
	if value := p.String(); isZero(value) || strings.HasPrefix(value, "-") {
		return errors.New("it must be above 0")
	}
	return nil
}

func isZero(value string) bool { return value == "0" || value == "0s" }
