package guesttest

import (
	"tagalong/guest"
	"tagalong/guest/entry"
	"tagalong/guest/internal/abi"
)

// Compiled is a function that runs in the real sandbox. The tagalong command deploys those for tests in TypeScript,
// so that both languages are tested under one set of rules. A Go test has no use for it.
type Compiled struct {
	Manifest []byte
	// Serve passes the call's effects to its Run.
	Serve func(Run) (result []byte, err error)
}

// Run is one call of a Compiled function. Its Host gives the time and randomness, and takes the effects.
type Run struct {
	abi.Host
	Group, Method string // the first is FUNCTION/GROUP
	Argument      []byte
	Caller        guest.Caller
	Keys          map[string]entry.Entry // only effects may change them
}

// Request takes the effect of guest.Call.Request.
func (r Run) Request(request guest.Request) { r.Host.Request(abi.Request(request)) }

// DeployCompiled is Deploy for such a function.
func (w *World) DeployCompiled(name string, c Compiled) error {
	return w.deploy(name, name, c.Manifest, func(h *host) ([]byte, error) {
		return c.Serve(Run{h, h.group, h.method, h.argument, h.caller, h.draft.keys})
	})
}
