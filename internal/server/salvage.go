package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"time"

	"tagalong/internal/api"
	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/server/transport"
	"tagalong/internal/service"
)

// A store that is set aside may hold causal writes of an earlier release that no other has. They wait in a file beside it until a seed has brought them
// to their groups. They go on a connection of their own, since the node's name may be another box's by now.
const (
	salvageBatchBytes = 256 << 10
	salvageTimeout    = time.Minute // for a batch
	salvageAtExit     = 10 * time.Second
)

// salvaged is the file's content, and a request to a seed.
type salvaged struct {
	Writes [][]byte `json:"writes"`
}

// changeSalvage replaces the waiting writes.
func (p *process) changeSalvage(change func(writes [][]byte) [][]byte) error {
	p.salvaging.Lock()
	defer p.salvaging.Unlock()
	var s salvaged
	path := p.folder.salvage()
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &s)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read the causal writes in %s: %w", path, err)
	}
	had := len(s.Writes)
	switch s.Writes = change(s.Writes); len(s.Writes) {
	case had:
		return nil
	case 0:
		return os.Remove(path)
	}
	content, _ = json.Marshal(s) // has nothing that could fail
	return writePrivate(path, content)
}

// handIn tries the seeds in turn, and fails if any writes are left.
func (p *process) handIn(ctx context.Context) error {
	var left int
	var last error
	err := p.changeSalvage(func(writes [][]byte) [][]byte {
		had := len(writes)
		if had == 0 {
			return nil
		}
		seeds, unresolved := seedAddresses(ctx, p.cfg.Seeds...)
		last = errors.Join(unresolved...)
		for _, seed := range seeds {
			if seed.given != p.cfg.Self.Address {
				writes, last = p.handInAt(ctx, seed.resolved, writes)
			}
		}
		if left = len(writes); left < had {
			p.cfg.Log.Warn("handed in causal writes of the store that was set aside; `tagalong failed` lists those that came too late", "writes", had-left)
		}
		return writes
	})
	if err == nil && left > 0 {
		err = errors.Join(fmt.Errorf("%d causal writes in %s have yet to reach their groups; each start of the node tries again", left, p.folder.salvage()), last)
	}
	return err
}

func (p *process) handInAt(ctx context.Context, address string, writes [][]byte) (left [][]byte, _ error) {
	for len(writes) > 0 {
		n := 0
		for size := 0; n < len(writes) && size < salvageBatchBytes; n++ {
			size += len(writes[n])
		}
		taken, err := p.sendSalvage(ctx, address, writes[:n])
		if err != nil {
			return append(left, writes...), err
		}
		for i, w := range writes[:n] {
			if i >= len(taken) || !taken[i] {
				left = append(left, w)
			}
		}
		writes = writes[n:]
	}
	return left, nil
}

func (p *process) sendSalvage(ctx context.Context, address string, writes [][]byte) (taken []bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, salvageTimeout)
	defer cancel()
	conn, err := transport.DialWithSalvage(ctx, address, p.keys)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if err := json.NewEncoder(conn).Encode(salvaged{writes}); err != nil {
		return nil, err
	}
	err = json.NewDecoder(io.LimitReader(conn, env.MaxFrameBytes)).Decode(&taken)
	return taken, err
}

// keepHandingIn goes on beside a life, until no write is left.
func (l *life) keepHandingIn() {
	for wait := time.Second; ; wait = min(2*wait, time.Minute) {
		err := l.handIn(l.ctx)
		if err == nil || !sleep(l.ctx, wait) {
			return
		}
		l.cfg.Log.Warn("trying again to hand in causal writes", "cause", err)
	}
}

// handInAtExit is for a box that gives way to another of its name, and so has no next life.
func (p *process) handInAtExit(ctx context.Context) (err error) {
	if _, err := os.Stat(p.folder.salvage()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if p.keys == nil {
		if p.keys, err = loadKeyringOf(p.folder, p.cfg.Self); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, salvageAtExit)
	defer cancel()
	for err = p.handIn(ctx); err != nil && sleep(ctx, seedRetryAfter); {
		err = p.handIn(ctx)
	}
	return err
}

// serveSalvage is a seed's side of handIn.
func (l *life) serveSalvage(conn net.Conn) {
	_ = conn.SetDeadline(time.Now().Add(salvageTimeout))
	var s salvaged
	if json.NewDecoder(io.LimitReader(conn, 2*env.MaxFrameBytes)).Decode(&s) != nil {
		return
	}
	taken, _ := api.Ask(l.ctx, l.api, func(_ service.Node, done func([]bool, *call.Error)) {
		l.node.HandIn(s.Writes, func(taken []bool) { done(taken, nil) })
	})
	_ = json.NewEncoder(conn).Encode(taken) // if it is lost, the writes come again
}
