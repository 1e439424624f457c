package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// jsonFlag adds --json to a command that reports.
func jsonFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("json", false, "print JSON")
}

func printJSON(cmd *cobra.Command, value any) error {
	out := jsonTo(cmd.OutOrStdout())
	out.SetIndent("", "  ")
	return out.Encode(value)
}

// jsonTo writes JSON that can't steer a terminal, and means what it did.
func jsonTo(to io.Writer) *json.Encoder {
	out := json.NewEncoder(inertWriter{to})
	out.SetEscapeHTML(false)
	return out
}

// An inertWriter must be given whole characters.
type inertWriter struct{ to io.Writer }

func (w inertWriter) Write(text []byte) (int, error) {
	if _, err := io.WriteString(w.to, inert(string(text))); err != nil {
		return 0, err
	}
	return len(text), nil
}

// steers reports whether a character does something to a terminal, or to the order of the text around it.
func steers(r rune) bool {
	return unicode.IsControl(r) || r > unicode.MaxLatin1 && unicode.In(r, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

// inert escapes, as JSON does, the characters of some lines that steer.
func inert(lines string) string {
	var out strings.Builder
	copied := 0
	for i, r := range lines {
		if r != '\n' && r != '\t' && steers(r) {
			fmt.Fprintf(&out, `%s\u%04x`, lines[copied:i], r)
			copied = i + utf8.RuneLen(r)
		}
	}
	return out.String() + lines[copied:]
}

// onTerminal reports whether the command's output goes to one.
func onTerminal(cmd *cobra.Command) bool {
	out, ok := cmd.OutOrStdout().(*output)
	if !ok {
		return false
	}
	file, ok := out.to.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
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
	if _, quoted := unquoted(text); quoted || strings.ContainsFunc(strings.ToValidUTF8(text, "\x00"), steers) {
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
