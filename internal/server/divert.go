package server

import (
	"tagalong/internal/call"
	"tagalong/internal/node/mesh"
)

var _ mesh.Diverter = (*life)(nil)

// Divert implements mesh.Diverter.
func (l *life) Divert(d call.Diversion) { l.api.Divert(d) }
