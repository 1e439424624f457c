package frames

import (
	"context"
	"log/slog"
	"reflect"

	"tagalong/internal/member"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// LevelTrace is the log level at which a node records every message.
const LevelTrace = slog.LevelDebug - 4

// TraceMade is the record of a message that a lane has encoded, and that the hub will post later. Its posting then has the attribute "held".
const TraceMade = "made"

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
	l.turns.Log.Log(context.Background(), LevelTrace, TraceMade)
	kept := reflect.New(reflect.TypeOf(msg).Elem())
	kept.Elem().Set(reflect.ValueOf(msg).Elem())
	return kept.Interface().(wire.Message)
}

func (l *Links) traceHeld(o posting) {
	l.turns.Log.Log(context.Background(), LevelTrace, arrow(o.by != turn.Now), "peer", l.Name(o.to), "message", o.untraced, "held", true)
}

func (l *Links) traceHeard(from Sender, msg wire.Message) {
	if l.Trace != nil {
		l.Trace(from.ID, msg)
	}
	l.turns.Log.Log(context.Background(), LevelTrace, "<-", "peer", l.Name(from.ID), "message", msg, "version", from.Version)
}
