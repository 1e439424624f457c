package server

import (
	"tagalong/internal/call"
	"tagalong/internal/node/liveness"
)

var _ liveness.Notifier = (*life)(nil)

// NoteCallers implements liveness.Notifier.
func (l *life) NoteCallers(node string, players []call.PlayerHash) { l.api.NoteCallers(node, players) }

// Suspect implements liveness.Notifier.
func (l *life) Suspect(node string, silent bool) { l.api.Suspect(node, silent) }

// Alarm implements liveness.Notifier.
func (l *life) Alarm(node string) { l.api.Alarm(node) }
