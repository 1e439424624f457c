package liveness

import (
	"tagalong/internal/member"
	"tagalong/internal/wire"
)

// Pong ends a probe, and is too old to tell the time.
func Pong() wire.Message { return &pong{} }

// Reaches is a witness's word that a node has just answered it.
func Reaches(node member.ID) wire.Message { return &inquest{node: node, answer: true} }
