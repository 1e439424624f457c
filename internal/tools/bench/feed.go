package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"tagalong/client"
	"tagalong/internal/tools/project"
)

// feedSuite times the same writes to a function that has a feed, and to one that doesn't.
func feedSuite() suite {
	s := &fedStudio{studio: studio{language: languages[0]}}
	at := func(rate int) func(context.Context, *rig) ([]Figure, error) {
		return func(ctx context.Context, r *rig) ([]Figure, error) {
			s.rig = r
			return s.compare(ctx, rate)
		}
	}
	return suite{name: "feed", edges: 3, cases: []benchCase{{"at-750", at(750)}, {"at-4000", at(4000)}}}
}

type fedStudio struct {
	studio
	plain, fed []deed
	cursor     string
	versions   map[string]uint64 // by group, as the feed has given them
}

func (s *fedStudio) prepare(ctx context.Context) error {
	if err := s.deploy(ctx, 1); err != nil {
		return err
	}
	main := filepath.Join(s.dir, "_source", "main.go")
	source, err := os.ReadFile(main)
	if err := errors.Join(err, os.WriteFile(main, bytes.Replace(source, []byte("guest.Strict)"), []byte("guest.Strict).Feed()"), 1), 0o600)); err != nil {
		return err
	}
	built, err := project.Build(ctx, filepath.Dir(main))
	if err == nil {
		_, err = s.admin.Deploy(ctx, inventoryName(1), built.Module, "inventory")
	}
	if s.deployed++; err != nil {
		return err
	}
	_, writes, err := s.players(ctx, s.Groups/10*2, 2, 1)
	for i := 0; i < len(writes); i += 2 {
		s.plain, s.fed = append(s.plain, writes[i]), append(s.fed, writes[i+1])
	}
	if s.versions = map[string]uint64{}; err == nil {
		_, err = s.follow(ctx, len(s.fed))
	}
	return err
}

// follow reads so many new changes, and gives the lag of each.
func (s *fedStudio) follow(ctx context.Context, changes int) (lags timings, _ error) {
	ctx, cancel := context.WithTimeout(ctx, s.Duration+30*time.Second)
	defer cancel()
	for len(lags) < changes {
		page, err := s.admin.Changes(ctx, inventoryName(1), client.FeedQuery{Cursor: s.cursor})
		if err != nil {
			return nil, fmt.Errorf("after %d changes of %d: %w", len(lags), changes, err)
		}
		for _, c := range page.Changes {
			if last := s.versions[c.Group]; c.Version > last+1 {
				return nil, fmt.Errorf("%w: the feed of %s goes from version %d to %d", errWrong, c.Group, last, c.Version)
			} else if c.Version > last {
				s.versions[c.Group], lags = c.Version, append(lags, time.Since(c.Time))
			}
		}
		if s.cursor = page.Cursor; !page.More {
			time.Sleep(100 * time.Millisecond)
		}
	}
	return lags, nil
}

// compare has three loads take turns: one with no feed, one whose feed is read afterwards, and one with a reader that follows it.
func (s *fedStudio) compare(ctx context.Context, rate int) ([]Figure, error) {
	const rounds = 8
	if s.fed == nil {
		if err := s.prepare(ctx); err != nil {
			return nil, err
		}
	}
	var plain, fed, followed time.Duration
	var lags timings
	writes := int(s.Duration.Seconds() * float64(rate))
	follow := func() error {
		some, err := s.follow(ctx, writes)
		lags = append(lags, some...)
		return err
	}
	for range rounds {
		err := errors.Join(s.spend(ctx, &plain, rate, s.plain), s.spend(ctx, &followed, rate, s.fed, follow), s.spend(ctx, &fed, rate, s.fed))
		if err == nil {
			_, err = s.follow(ctx, writes)
		}
		if err != nil {
			return nil, err
		}
	}
	perWrite := func(d time.Duration) float64 { return float64(d.Microseconds()) / float64(max(rounds*writes, 1)) }
	return []Figure{
		{perWrite(plain), "µs of CPU a write"}, {perWrite(fed), "µs with a feed"}, {perWrite(followed), "µs with a reader too"},
		{lags.ms(50), "ms lag p50"}, {lags.ms(99), "ms lag p99"},
	}, nil
}

// spend adds up the nodes' CPU for some writes, and for the work beside them, until their last changes have been shipped.
func (s *fedStudio) spend(ctx context.Context, cpu *time.Duration, rate int, writes []deed, beside ...func() error) error {
	var others errgroup.Group
	before, errBefore := s.usage(ctx)
	for _, work := range beside {
		others.Go(work)
	}
	o, err := s.play(ctx, stream{load{rate: rate}, s.Callers, writes}, s.Duration)
	if time.Sleep(600 * time.Millisecond); o.failed > 0 {
		err = errors.Join(err, fmt.Errorf("%d writes failed", o.failed))
	}
	errBeside := others.Wait()
	after, errAfter := s.usage(ctx)
	*cpu += after.cpu - before.cpu
	return errors.Join(errBefore, err, errBeside, errAfter)
}
