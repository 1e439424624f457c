package bench

import (
	"bytes"
	"context"
	crypto "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tagalong/client"
	"tagalong/internal/tools/project"
)

const feedEdges = 3

// feedSuite times the same writes to a function that has a feed, and to one that doesn't.
func feedSuite() suite {
	s := &fedStudio{studio: studio{language: languages[0]}, versions: map[string]uint64{}}
	of := func(name string, pad filler, rate int) benchCase {
		return benchCase{fmt.Sprint(name, "-at-", rate), func(ctx context.Context, r *rig) ([]Figure, error) {
			s.rig = r
			return s.compare(ctx, pad, rate)
		}}
	}
	return suite{name: "feed", edges: feedEdges, cases: []benchCase{
		of("small", nil, 750), of("small", nil, 4000),
		of("large", lootRecord, 750), of("large", lootRecord, 2000),
		of("random", crypto.Text, 750), of("random", crypto.Text, 2000),
	}}
}

// A filler gives the parts of a large value.
type filler func() string

func (part filler) text() string {
	var text strings.Builder
	for part != nil && text.Len() < 4000 {
		text.WriteString(part())
	}
	return text.String()
}

// lootRecord is as repetitive as a game's JSON, and costs the function no more to parse than other text.
func lootRecord() string {
	kinds := []string{"tool", "weapon", "potion", "scroll", "armour", "lantern", "material", "gem"}
	return fmt.Sprintf("{'id':'item-%05d','count':%d,'kind':'%s','level':%d,'bound':%v,'stats':{'attack':%d,'defence':%d}},",
		rand.IntN(100_000), rand.IntN(100), kinds[rand.IntN(len(kinds))], rand.IntN(60), rand.IntN(2) == 0, rand.IntN(500), rand.IntN(500))
}

// A fedStudio's second inventory has a feed.
type fedStudio struct {
	studio
	cursor   string
	versions map[string]uint64 // by group, as the feed has given them
}

func (s *fedStudio) deployFed(ctx context.Context) error {
	if err := s.deploy(ctx, 1); err != nil || s.deployed > 1 {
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
	s.deployed++
	return err
}

// rewrites stocks a function's inventories with one item each, whose name is padded. It gives the writes of that item.
func (s *studio) rewrites(ctx context.Context, function int, pad filler) ([]deed, error) {
	writes := make([]deed, s.Groups/10)
	return writes, s.each(ctx, len(writes), func(send caller, i int) error {
		v := newInventory(function, fmt.Sprint("player-", i), 1)
		v.items, writes[i] = strings.Replace(v.items, "lantern", "lantern"+pad.text(), 1), v.touch
		return eventually(ctx, func() error { return v.stock(send) })
	})
}

// follow reads at least so many new changes, and on to the feed's end. It gives the lag of each.
func (s *fedStudio) follow(ctx context.Context, changes int) (lags timings, _ error) {
	ctx, cancel := context.WithTimeout(ctx, s.Duration+30*time.Second)
	defer cancel()
	for {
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
		if s.cursor = page.Cursor; page.More {
			continue
		}
		if len(lags) >= changes {
			return lags, nil
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// compare has four loads take turns: in a cluster with no feed, to the function beside the fed one, to the fed one, and to that while a reader follows it.
func (s *fedStudio) compare(ctx context.Context, pad filler, rate int) (_ []Figure, err error) {
	const warmUps, rounds = 2, 8 // the first grow the nodes' heaps
	twin := &studio{language: s.language}
	if twin.rig, err = startRig(ctx, suite{edges: feedEdges}, s.Options, s.cores); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, twin.close()) }()
	if err := errors.Join(twin.deploy(ctx, 2), s.deployFed(ctx)); err != nil {
		return nil, err
	}
	var deeds [4][]deed
	for i, at := range []*studio{twin, twin, &s.studio, &s.studio} {
		if deeds[i], err = at.rewrites(ctx, i%2, pad); err != nil {
			return nil, err
		}
	}
	var alone, beside, fed, followed time.Duration
	var lags timings
	unread, writes := len(deeds[3]), int(s.Duration.Seconds()*float64(rate))
	follow := func() error {
		some, err := s.follow(ctx, writes)
		lags = append(lags, some...)
		return err
	}
	if _, err := s.follow(ctx, unread); err != nil {
		return nil, err
	}
	for round := range warmUps + rounds {
		if round == warmUps {
			alone, beside, fed, followed, lags = 0, 0, 0, 0, nil
		}
		err := errors.Join(twin.spend(ctx, &alone, rate, deeds[0]), s.spend(ctx, &beside, rate, deeds[2]), s.spend(ctx, &followed, rate, deeds[3], follow), s.spend(ctx, &fed, rate, deeds[3]))
		if err == nil {
			_, err = s.follow(ctx, writes)
		}
		if err != nil {
			return nil, err
		}
	}
	perWrite := func(d time.Duration) float64 { return float64(d.Microseconds()) / float64(max(rounds*writes, 1)) }
	return []Figure{
		{perWrite(alone), "µs of CPU a write"}, {perWrite(beside), "µs beside a feed"}, {perWrite(fed), "µs with a feed"}, {perWrite(followed), "µs with a reader too"},
		{lags.ms(50), "ms lag p50"}, {lags.ms(99), "ms lag p99"},
	}, nil
}

// spend adds up the nodes' CPU for some writes, and for the work beside them, until their last changes have been shipped.
func (s *studio) spend(ctx context.Context, cpu *time.Duration, rate int, writes []deed, beside ...func() error) error {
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
