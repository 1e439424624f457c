package sim

import (
	"bytes"
	"log/slog"
)

// logger puts a node's log into the trace.
func (p *process) logger() *slog.Logger {
	if p.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(logLines{p}, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey || a.Key == slog.LevelKey {
				return slog.Attr{}
			}
			return a
		},
	}))
}

type logLines struct{ *process }

func (l logLines) Write(line []byte) (int, error) {
	l.tracef(l.Name, "%s", bytes.TrimSpace(line))
	return len(line), nil
}

func (p *process) traceFrame(way, peer string, frame []byte) {
	if p.trace != nil {
		p.tracef(p.Name, "%s %s: %d bytes", way, peer, len(frame))
	}
}
