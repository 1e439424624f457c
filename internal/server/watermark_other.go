//go:build !linux

package server

import (
	"time"

	"tagalong/internal/env"
)

// Watermark is part of env.Host. Only Linux has a place for one.
func (l *life) Watermark() *env.Watermark { return nil }

// PromiseLog is part of env.Host.
func (l *life) PromiseLog() *env.PromiseLog { return nil }

func (l *life) dateBoot(time.Time) {}

func (*life) followDate() {}

// machineUptime is unknown, and taken to be long.
func machineUptime() time.Duration { return time.Hour }

type uptimeClock struct{}

func (*uptimeClock) open(string)                    {}
func (*uptimeClock) close()                         {}
func (*uptimeClock) follow(func() (_, _ time.Time)) {}
func (*uptimeClock) now() time.Time                 { return time.Time{} }

func dropWatermark(_, _ string) error { return nil }

type machineGeneration struct{}

func (*life) openGeneration() error      { return nil }
func (*machineGeneration) changed() bool { return false }
