package server

import (
	"tagalong/internal/call"
	"tagalong/internal/node/liveness"
)

var _ liveness.Diverter = (*life)(nil)

// Divert implements liveness.Diverter.
func (l *life) Divert(d call.Diversion) { l.api.Divert(d) }
