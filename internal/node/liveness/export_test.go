package liveness

import "tagalong/internal/wire"

// Pong ends a probe, and is too old to tell the time.
func Pong() wire.Message { return &pong{} }
