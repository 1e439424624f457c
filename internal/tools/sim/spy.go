package sim

import (
	"context"
	"fmt"
	"log/slog"
	"regexp"
	"strconv"
	"strings"

	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/frames"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// spy is a node's log. It tells the world what the node sends and receives, and writes the trace.
type spy struct{ *Process }

// overhear, if set, is told of every message that any node takes.
var Overhear func(wire.Message)

func (spy) Enabled(context.Context, slog.Level) bool { return true }
func (s spy) WithAttrs([]slog.Attr) slog.Handler     { return s }
func (s spy) WithGroup(string) slog.Handler          { return s }

func (s spy) Handle(_ context.Context, record slog.Record) error {
	var peer string
	var message wire.Message
	var sentAt version.Cluster
	if record.Level == frames.LevelTrace && record.Message == frames.TraceMade {
		s.work(messageCost) // on the lane that has encoded it
		return nil
	}
	if record.Level == frames.LevelTrace {
		cost := messageCost
		for a := range record.Attrs {
			switch a.Key {
			case "peer":
				peer = a.Value.String()
			case "version":
				sentAt = a.Value.Any().(version.Cluster)
			case "held":
				cost = 0
			default:
				message = a.Value.Any().(wire.Message)
			}
		}
		if Overhear != nil && record.Message == "<-" {
			Overhear(message)
		}
		if s.Net.Posted != nil && (record.Message == "->" || record.Message == "~>") {
			s.Net.Posted(s.Machine, s.ByName[peer], message, record.Message == "~>")
		}
		s.work(cost)
		way, kind, named := record.Message, message.Kind(), countNamedIn(message)
		s.atReturn(func() { s.noteMessage(way, peer, kind, sentAt, named) })
	}
	if record.Message == core.DroppedAsDamaged && !s.OldDisk && !s.Spoilt {
		for a := range record.Attrs {
			if a.Key == "values" && a.Value.Bool() {
				s.After(0, func() { s.Failf("%s finds damaged values on a sound disk", s.Name) })
			}
		}
	}
	if s.trace != nil && (message == nil || message.Kind() != wire.Ping && message.Kind() != wire.Pong) {
		s.traceRecord(record)
	}
	return nil
}

// Zero fields and raw bytes would bury the rest.
var clutter = regexp.MustCompile(`\b\w+:(0s?|false|<nil>|\[\]|\[\d+( \d+){3,}\]|0\.00\.0@0(#0)?)?( |(\}))`)

func (s spy) traceRecord(record slog.Record) {
	line := record.Message
	for a := range record.Attrs {
		if message, ok := a.Value.Any().(wire.Message); ok {
			line += fmt.Sprintf(" %T", message) + clutter.ReplaceAllString(fmt.Sprintf("%+v", message)[1:], "$5")
		} else {
			line += " " + a.Value.String()
		}
	}
	s.Tracef(s.Name, "%.900s", s.named(line))
}

// named puts the nodes' names in place of their IDs.
func (w *World) named(text string) string {
	for _, m := range w.Machines {
		text = strings.ReplaceAll(text, strconv.Itoa(int(member.IDOf(m.Name))), m.Name)
	}
	return text
}
