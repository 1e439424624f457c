package replay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tagalong/internal/tools/history"
	"tagalong/internal/tools/local"
	"tagalong/internal/tools/replay/report"
)

// mostParts bounds the processes on one machine, each of which keeps the whole world in its memory.
const mostParts = 8

// A Split is a run whose players' own sockets are too many for one process, played as parts on this machine.
type Split struct {
	cfg     Config
	parts   int
	sockets int
}

// NewSplit gives nil if one process will do, or if the run is a part already.
func NewSplit(ctx context.Context, cluster *local.Cluster, cfg Config) (*Split, error) {
	s, err := findScenario(cfg.Scenario)
	if err != nil || cfg.Part.Of > 1 || s.cast != nil || s.name == overloadScenario {
		return nil, err
	}
	commuters, err := cfg.complete(s, cluster.City)
	if err != nil {
		return nil, err
	}
	room, sockets := roomForSockets(len(cluster.Nodes)), min(cfg.OwnSockets, cfg.Players)
	if sockets == AllSockets {
		if sockets = min(cfg.Players, mostParts*room); sockets > room {
			atNodes, err := roomAtNodes(ctx, cluster, cfg, s.movement, commuters)
			if err != nil {
				return nil, err
			}
			sockets = max(min(sockets, atNodes), room+1)
		}
	}
	if sockets <= room {
		return nil, nil
	} else if sockets > mostParts*room {
		return nil, fmt.Errorf("the limit on open files leaves room for %d players with their own sockets, not %d: raise it, or play on several machines", mostParts*room, sockets)
	}
	// In a crowd's worst seconds each phone may have two probes under way, and a part's few threads have all their handshakes to do.
	return &Split{cfg: cfg, parts: min((sockets*3/2+room-1)/room, mostParts), sockets: sockets}, nil
}

// Run plays each part by this program's own command line, with more flags, and merges them.
func (s *Split) Run(ctx context.Context, args []string) (*report.Report, error) {
	scratch, err := os.MkdirTemp("", "tagalong-replay-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(scratch) }()
	if s.cfg.Name == "" {
		s.cfg.Name = strconv.FormatInt(time.Now().UnixMilli(), 36)
	}
	s.cfg.Progress(fmt.Sprintf("playing in %d processes, since one can't hold the sockets of %d players; the first says how it fares", s.parts, s.sockets))
	var reports, histories []string
	parts, playing := errgroup.WithContext(ctx)
	for i := range s.parts {
		saved, recorded := filepath.Join(scratch, fmt.Sprint(i, ".json")), filepath.Join(scratch, fmt.Sprint(i, s.historySuffix()))
		reports, histories = append(reports, saved), append(histories, recorded)
		parts.Go(func() error { return s.play(playing, args, i, saved, recorded) })
	}
	err = parts.Wait()
	if err = errors.Join(err, s.keepHistory(histories)); ctx.Err() != nil {
		return nil, ctx.Err()
	} else if err != nil {
		return nil, err
	}
	s.cfg.Progress("checking the history")
	return merge(ctx, reports, histories, (*report.Tally).SharedOneMachine)
}

// play fails only if the part leaves no report. What else went wrong is in that.
func (s *Split) play(ctx context.Context, args []string, i int, saved, recorded string) error {
	end := slices.Index(append(slices.Clip(args), "--"), "--")
	args = slices.Concat(args[:end], []string{
		"--part", fmt.Sprintf("%d/%d", i+1, s.parts), "--name", s.cfg.Name, "--report", saved, "--history", recorded,
		"--own-sockets", fmt.Sprint((s.sockets + s.parts - 1 - i) / s.parts), "--give-up-below", fmt.Sprint(s.cfg.GiveUpBelow),
	}, args[end:])
	said := &lines{}
	if i == 0 {
		said.show = s.cfg.Progress
	}
	err := local.RunSelf(ctx, args, said)
	if _, missing := os.Stat(saved); missing != nil {
		return fmt.Errorf("part %d ended with %w: %s", i+1, err, strings.TrimPrefix(said.last, "tagalong: "))
	}
	return nil
}

func (s *Split) historySuffix() string {
	if s.cfg.History == "" || strings.HasSuffix(s.cfg.History, history.CompressedSuffix) {
		return history.CompressedSuffix
	}
	return ".jsonl"
}

// keepHistory joins the parts' end to end, which makes one whether they are compressed or not.
func (s *Split) keepHistory(histories []string) error {
	if s.cfg.History == "" {
		return nil
	}
	whole, err := os.Create(s.cfg.History)
	if err != nil {
		return err
	}
	for _, path := range histories {
		part, err := os.Open(path)
		if err == nil {
			_, err = io.Copy(whole, part)
			_ = part.Close() // it was only read
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return errors.Join(err, whole.Close())
		}
	}
	return whole.Close()
}

// lines takes what a part says.
type lines struct {
	show func(line string) // may be nil
	last string
	rest []byte
}

func (l *lines) Write(text []byte) (int, error) {
	l.rest = append(l.rest, text...)
	for line, rest, whole := bytes.Cut(l.rest, []byte("\n")); whole; line, rest, whole = bytes.Cut(l.rest, []byte("\n")) {
		if l.last, l.rest = string(line), rest; l.show != nil && !strings.HasPrefix(l.last, "tagalong: ") {
			l.show(l.last)
		}
	}
	return len(text), nil
}
