package server

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/liveness"
)

var (
	_ liveness.Diverter = (*life)(nil)
	_ liveness.Sleeper  = (*life)(nil)
)

// Overslept implements liveness.Sleeper.
func (l *life) Overslept() time.Duration { return l.loop.Overslept() }

// Divert implements liveness.Diverter.
func (l *life) Divert(d call.Diversion) { l.api.Divert(d) }
