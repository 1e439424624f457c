//go:build !linux

package transport

import (
	"context"

	"tagalong/internal/server/loop"
)

type delayLine struct{}

func newDelayLine(context.Context, *loop.Loop) (*delayLine, error) { return nil, nil }
func (*delayLine) takes(*conn) bool                                { return false }
func (*delayLine) add(*conn, func())                               {}
func (*delayLine) remove(*conn)                                    {}
