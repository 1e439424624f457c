package replay

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/tools/history"
)

const (
	// refusedFor is how long a call keeps its place while a busy node refuses it.
	refusedFor = 30 * time.Second
	// seedingStalls is how long seeding goes on while no call succeeds.
	seedingStalls = 3 * time.Minute
	mostRefusals  = 3
)

// seeder makes the calls of one stage of the setup, in passes. Each is of those that the last set aside, so one slow node holds up no others.
type seeder struct {
	*run
	call     func(ctx context.Context, s *step, again bool) error
	patience time.Duration
	progress *meter

	mu        sync.Mutex
	succeeded time.Time // last
	aside     []*step
	failure   error // the last
}

// seed fails if a call is refused for good, or once none has succeeded for long.
func (r *run) seed(stage iter.Seq[*step]) error {
	return (&seeder{run: r, call: r.seedOne, patience: seedingStalls}).insist(stage)
}

func (sd *seeder) insist(stage iter.Seq[*step]) error {
	ctx, fail := context.WithCancelCause(sd.ctx)
	defer fail(nil)
	calls, births := sd.newPacer(), sd.newBulkWindow()
	sd.progress, sd.succeeded = sd.newMeter("seeding"), time.Now()
	for again := false; ; again = true {
		for s := range stage {
			seed := func() {
				if err := sd.note(s, sd.call(ctx, s, again)); err != nil {
					fail(err)
				}
			}
			if s.bulk && !calls.startIn(ctx, births, seed) || !s.bulk && !calls.start(ctx, int(s.phone.cell.Load()), seed) {
				break
			}
		}
		if calls.wait(); len(sd.aside) == 0 || ctx.Err() != nil {
			return context.Cause(ctx)
		}
		sd.Progress(fmt.Sprintf("seeding again: %d calls, such as %v", len(sd.aside), sd.failure))
		stage, sd.aside = slices.Values(sd.aside), nil
		time.Sleep(pollEvery)
	}
}

// note gives an error if the run must end.
func (sd *seeder) note(s *step, err error) error {
	sd.mu.Lock()
	defer sd.mu.Unlock()
	if err == nil {
		sd.succeeded = time.Now()
		sd.progress.tick()
		return nil
	}
	sd.aside, sd.failure = append(sd.aside, s), fmt.Errorf("seed %s with %s: %w", s.group, s.method, err)
	switch refusal(err).Code {
	case client.Unavailable, client.Timeout, client.NoQuorum, client.Stale, client.SessionBehind, client.Overloaded:
	default:
		if s.refusals++; sd.game != nil { // its ID may have expired, and the game's seeding can be done twice
			s.id = ""
		}
	}
	if s.refusals == mostRefusals || time.Since(sd.succeeded) > sd.patience {
		return sd.failure
	}
	return nil
}

func (r *run) seedOne(ctx context.Context, s *step, again bool) error {
	if s.level != 0 && !s.created {
		if err := r.admins[s.phone.cell.Load()].Create(ctx, s.group.Function, s.group.Name, s.level); err != nil {
			return err
		}
		s.created = true
		r.recorder.out.Group(history.Group{Name: s.group.String(), Level: s.level})
	}
	for began := time.Now(); ; time.Sleep(rand.N(time.Second)) {
		req := s.request()
		// A closed loop is slow by design. A hedge would double its work, and might bear the group in the wrong cell.
		if req.Timeout, req.Once = call.MaxTimeout/4, true; again {
			req.Timeout, req.Once = call.MaxTimeout/2, false
		}
		sent := time.Now()
		reply, err := s.caller().Call(ctx, req)
		if s.id = reply.ID; err == nil {
			r.ledger.seeded(s, time.Since(sent))
		}
		if client.CodeOf(err) != client.Overloaded || time.Since(began) > refusedFor {
			return err
		}
	}
}
