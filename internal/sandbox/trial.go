package sandbox

import (
	"context"
	"fmt"
	"math"
	"time"

	"tagalong/guest/entry"
	"tagalong/internal/call"
	"tagalong/internal/function"
)

// Trial is a call outside any node, as package guesttest describes it.
type Trial struct {
	Export, Function, Group, Method string
	Argument                        []byte
	Player                          string // empty for the admin
	Now                             time.Time
	Keys                            []trialKey
	Config                          map[string]string
}

type trialKey struct {
	Name []byte
	entry.Entry
}

// TrialCost is a trial's fuel, and the time of its quickest run.
type TrialCost struct {
	Fuel uint64
	CPU  time.Duration
}

// Measure runs a trial a few times, as a node would.
func Measure(ctx context.Context, cacheDir string, binary []byte, t Trial) (TrialCost, error) {
	s, err := NewStandalone(cacheDir)
	if err != nil {
		return TrialCost{}, err
	}
	defer s.Close()
	module, err := s.Add(ctx, binary)
	if err != nil {
		return TrialCost{}, err
	}
	code, manifest, err := module.Function(t.Export)
	if err != nil {
		return TrialCost{}, err
	}
	keys := map[string]entry.Entry{}
	for _, k := range t.Keys {
		if !k.Ended(t.Now.UnixMilli()) {
			keys[string(k.Name)] = k.Entry
		}
	}
	inv := &function.Invocation{
		Code: code, Group: call.Group{Function: t.Function, Name: t.Group}, Method: t.Method, Write: manifest.Methods[t.Method].Write,
		Argument: t.Argument, Now: t.Now, State: StateOf(keys), Config: function.ConfigOf(t.Config),
	}
	if t.Player != "" {
		inv.Caller = call.Caller{Kind: call.Player, ID: t.Player}
	}
	cost := TrialCost{CPU: math.MaxInt64}
	for range 5 {
		run := s.Run(inv)
		if run.Err != nil {
			return TrialCost{}, fmt.Errorf("the call failed: %w", run.Err)
		}
		cost = TrialCost{run.Fuel, min(cost.CPU, run.CPU)}
	}
	return cost, nil
}
