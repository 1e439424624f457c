package server

import (
	"context"
	"fmt"
	"time"

	"tagalong/internal/api"
	"tagalong/internal/call"
	"tagalong/internal/service"
)

// leaveWithin bounds a clean stop. One that takes longer, as on a stalled disk, ends as a crash would.
const leaveWithin = 2 * time.Second

// stopWithin bounds all of a stop, since the loop or the closing of the store may hang with the disk.
const stopWithin = 15 * time.Second

// untilStopped gives up on a node that doesn't end when told to. The process must then end, which frees the folder.
func untilStopped(ctx context.Context, node func() error) error {
	ended := make(chan error, 1)
	go func() { ended <- node() }()
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-ended:
		return err
	case <-time.After(stopWithin):
		return fmt.Errorf("the node has not stopped in %v, as on a disk that hangs, and ends as a crash would", stopWithin)
	}
}

// leave stops the node cleanly, and returns when the process may end.
func (l *life) leave() {
	ctx, cancel := context.WithTimeout(l.ctx, leaveWithin)
	defer cancel()
	ready, err := api.Look(ctx, l.api, func(service.Node) func() bool { return l.node.Leave() })
	for due := false; err == nil && !due && sleep(ctx, 10*time.Millisecond); {
		due, err = api.Look(ctx, l.api, func(service.Node) bool { return ready() })
	}
	_, err = api.Ask(ctx, l.api, func(_ service.Node, done func(struct{}, *call.Error)) {
		l.node.Stop(func() { done(struct{}{}, nil) })
	})
	if err != nil {
		l.cfg.Log.Warn("could not stop cleanly; after the next start, peers that are out now are awaited", "cause", err)
	}
}
