package frames

import (
	"context"
	"log/slog"

	"tagalong/internal/member"
	"tagalong/internal/wire"
)

// LevelTrace is the log level at which a node records every message.
const LevelTrace = slog.LevelDebug - 4

func arrow(lazy bool) string {
	if lazy {
		return "~>"
	}
	return "->"
}

func (l *Links) trace(what string, peer member.ID, msg wire.Message) {
	if l.tracing {
		l.turns.Log.Log(context.Background(), LevelTrace, what, "peer", l.Name(peer), "message", msg)
	}
}

func (l *Links) traceHeard(from Sender, msg wire.Message) {
	if l.Trace != nil {
		l.Trace(from.ID, msg)
	}
	l.turns.Log.Log(context.Background(), LevelTrace, "<-", "peer", l.Name(from.ID), "message", msg, "version", from.Version)
}
