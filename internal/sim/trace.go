package sim

import (
	"context"
	"fmt"
	"log/slog"
	"regexp"
	"strconv"
	"strings"

	"tagalong/internal/member"
	"tagalong/internal/wire"
)

// logger puts a node's log, which has all its messages, into the trace.
func (p *process) logger() *slog.Logger {
	if p.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	var pairs []string
	for _, m := range p.machines {
		pairs = append(pairs, strconv.Itoa(int(member.IDOf(m.Name))), m.Name)
	}
	return slog.New(tracer{p, strings.NewReplacer(pairs...)})
}

type tracer struct {
	*process
	names *strings.Replacer
}

func (tracer) Enabled(context.Context, slog.Level) bool { return true }
func (t tracer) WithAttrs([]slog.Attr) slog.Handler     { return t }
func (t tracer) WithGroup(string) slog.Handler          { return t }

// Zero fields and raw bytes would bury the rest.
var clutter = regexp.MustCompile(`\b\w+:(0s?|false|<nil>|\[\]|\[\d+( \d+){3,}\]|0\.00\.0@0(#0)?)?( |(\}))`)

func (t tracer) Handle(_ context.Context, record slog.Record) error {
	line, heartbeat := record.Message, false
	for a := range record.Attrs {
		if msg, ok := a.Value.Any().(wire.Message); ok {
			heartbeat = msg.Kind() == wire.Ping || msg.Kind() == wire.Pong
			line += fmt.Sprintf(" %T", msg) + clutter.ReplaceAllString(fmt.Sprintf("%+v", msg)[1:], "$5")
		} else {
			line += " " + a.Value.String()
		}
	}
	if !heartbeat {
		t.tracef(t.Name, "%.900s", t.names.Replace(line))
	}
	return nil
}
