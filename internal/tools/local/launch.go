package local

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/server"
	"tagalong/internal/server/transport"
)

// SupervisedFlag is the flag of `tagalong node` that must lead to RunSupervised.
const SupervisedFlag = "supervised"

// launchVariable keeps a node's Launch while it renews its process, since standard input gives it only once.
const launchVariable = "TAGALONG_LAUNCH"

// Launch is what a supervisor tells a node, as JSON on its standard input.
type Launch struct {
	Self                     member.Profile
	Seeds                    []member.Profile
	DataDir, CacheDir        string
	PeerListen, ClientListen string
	Placement                string
	DeploySamples            bool
	SyncTime                 time.Duration
	HTTPSFile                string // holds a certificate and its key
	Spread                   bool   // the city has several machines, and so several clocks

	// The rest is for the transport alone: the node above it learns round trips by measuring.
	RoundTrips  map[string]time.Duration
	Jitter      time.Duration
	LinkMbit    float64
	Switchboard string
}

func (l Launch) config() server.Config {
	return server.Config{
		Self: l.Self, Seeds: l.Seeds, DataDir: l.DataDir, PeerListen: l.PeerListen, ClientListen: l.ClientListen,
		Placement: l.Placement, DeploySamples: l.DeploySamples, CacheDir: l.CacheDir, SyncTime: l.SyncTime, AcceptsJumps: !l.Spread,
		ClientCertFile: l.HTTPSFile, ClientKeyFile: l.HTTPSFile, PlainHTTP: true, // --machines may name just one that is no loopback
		Conditions: transport.Conditions{
			RoundTrip: func(peer string) time.Duration { return l.RoundTrips[peer] },
			Jitter:    l.Jitter, LinkMbit: l.LinkMbit, Switchboard: l.Switchboard,
		},
	}
}

// RunSupervised runs the node that stdin describes, until ctx ends or the supervisor's end closes stdin.
// For beforeRenewal, see server.Config.
func RunSupervised(ctx context.Context, stdin io.Reader, log *slog.Logger, beforeRenewal func() error) error {
	orders := stdin
	if kept, renewed := os.LookupEnv(launchVariable); renewed {
		orders = strings.NewReader(kept)
	}
	var launch Launch
	if err := json.NewDecoder(orders).Decode(&launch); err != nil {
		return fmt.Errorf("read the supervisor's orders: %w", err)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		_, _ = io.Copy(io.Discard, stdin)
		stop()
	}()
	cfg := launch.config()
	cfg.Log = log
	cfg.BeforeRenewal = func() error {
		kept, err := json.Marshal(launch)
		return errors.Join(err, os.Setenv(launchVariable, string(kept)), beforeRenewal())
	}
	return server.Run(ctx, cfg)
}
