package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"
)

// jsonFlag adds --json to a command that reports.
func jsonFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("json", false, "print JSON")
}

func printJSON(cmd *cobra.Command, value any) error {
	out := json.NewEncoder(cmd.OutOrStdout())
	out.SetIndent("", "  ")
	out.SetEscapeHTML(false)
	return out.Encode(value)
}

// output keeps its first failure, which fails the command when it ends. Nothing is written after one, so a list has no gaps.
type output struct {
	to     io.Writer
	mu     sync.Mutex
	failed error
}

func (o *output) Write(text []byte) (n int, _ error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.failed == nil {
		n, o.failed = o.to.Write(text)
	}
	return n, o.failed
}

// addFailure adds the output's failure to a command's, unless the command has reported it.
func (o *output) addFailure(err error) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.failed == nil || errors.Is(err, o.failed) {
		return err
	}
	return errors.Join(err, fmt.Errorf("the command ran, but its output is incomplete: %w", o.failed))
}

// printToken prints a token that can't be shown again.
func printToken(cmd *cobra.Command, token, remedy string) error {
	if _, err := fmt.Fprintln(cmd.OutOrStdout(), token); err != nil {
		return fmt.Errorf("the new token is in force, but could not be printed: %w. For another, use `tagalong %s`", err, remedy)
	}
	return nil
}

// printf writes to the command's output, which notes a failure.
func printf(cmd *cobra.Command, format string, args ...any) {
	_, _ = fmt.Fprintf(cmd.OutOrStdout(), format, args...)
}

func printTable(cmd *cobra.Command, rows [][]any) error {
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = printable(fmt.Sprint(cell))
		}
		_, _ = fmt.Fprintln(table, strings.Join(cells, "\t")) // Flush reports it
	}
	return table.Flush()
}

// printable quotes a user's text if it could forge a line, steer the terminal, or pass for another that was quoted.
func printable(text string) string {
	if _, quoted := unquoted(text); quoted || strings.ContainsFunc(strings.ToValidUTF8(text, "\x00"), unicode.IsControl) {
		return strconv.Quote(text)
	}
	return text
}

// unquoted undoes printable. Quotes around a text that needs none are part of it.
func unquoted(text string) (plain string, quoted bool) {
	if plain, err := strconv.Unquote(text); err == nil && text[0] == '"' && printable(plain) != plain {
		return plain, true
	}
	return text, false
}
