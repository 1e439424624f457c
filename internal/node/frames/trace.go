package frames

import (
	"context"
	"log/slog"
	"reflect"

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

// keepForTrace copies a message that will be posted later. The simulator knows what a frame holds by the trace, so that mustn't run ahead.
func (l *Links) keepForTrace(msg wire.Message) wire.Message {
	if !l.tracing {
		return nil
	}
	kept := reflect.New(reflect.TypeOf(msg).Elem())
	kept.Elem().Set(reflect.ValueOf(msg).Elem())
	return kept.Interface().(wire.Message)
}

func (l *Links) traceHeard(from Sender, msg wire.Message) {
	if l.Trace != nil {
		l.Trace(from.ID, msg)
	}
	l.turns.Log.Log(context.Background(), LevelTrace, "<-", "peer", l.Name(from.ID), "message", msg, "version", from.Version)
}
