package mesh

import (
	"context"
	"log/slog"

	"tagalong/internal/member"
	"tagalong/internal/node/wire"
)

// LevelTrace is the log level at which a node records every message.
const LevelTrace = slog.LevelDebug - 4

func (m *Mesh) trace(what string, peer member.ID, msg wire.Message) {
	if m.tracing {
		m.Log.Log(context.Background(), LevelTrace, what, "peer", m.Name(peer), "message", msg)
	}
}
