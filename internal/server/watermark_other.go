//go:build !linux

package server

import "tagalong/internal/env"

// Watermark is part of env.Host. Only Linux has a place for one.
func (l *life) Watermark() *env.Watermark { return nil }

// PromiseLog is part of env.Host.
func (l *life) PromiseLog() *env.PromiseLog { return nil }
