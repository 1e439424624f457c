package replay

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
)

// lane is some phones that have nothing to do with the others, and the one goroutine that plays them.
// The game has as many as its rate needs; other workloads have only the first.
type lane struct {
	run      *run
	air      atomic.Pointer[air] // nil until the clock is about to start
	radios   *rand.Rand
	inFlight atomic.Int64
	sent     int64
}

// lanesNeeded leaves each far from busy, so that a burst of calls, or of news, makes no others late.
func (r *run) lanesNeeded() int {
	const callsPerLane, mostLanes = 4000, 16 // the first is a second
	return min(int(r.Rate)/r.Part.Of/callsPerLane+1, mostLanes)
}

func (r *run) addLane() {
	r.lanes = append(r.lanes, &lane{run: r, radios: r.random(radioStream + uint64(len(r.lanes))*streams)})
}

func (r *run) openLanes() {
	for i, air := range r.metronome.startAt(r.start, r.Duration+call.DefaultTimeout, len(r.lanes)) {
		r.lanes[i].air.Store(air)
	}
}

func (r *run) eachLane(play func(*lane)) {
	var lanes sync.WaitGroup
	for _, l := range r.lanes {
		lanes.Go(func() { play(l) })
	}
	lanes.Wait()
}

// playUntil is waitUntil for the goroutine that plays, which runs the phones meanwhile.
func (l *lane) playUntil(at time.Duration) bool {
	return l.air.Load().advance(at, func() bool { return l.run.ctx.Err() != nil })
}

func (r *run) playUntil(at time.Duration) bool { return r.lanes[0].playUntil(at) }

// finish runs the phones until their calls have ended.
func (l *lane) finish() {
	air := l.air.Load()
	air.advance(unset, func() bool { return l.inFlight.Load() == 0 })
	air.close()
}

var errNeverSent = call.Errorf("never_sent", "the generator had not sent the call when its time was up")

// send makes a call at the time that playUntil has reached. Only the goroutine that plays its phone may call it.
// One whose time is already up is only counted. That bounds how far a lane can fall behind, and so how long it takes to stop.
func (r *run) send(at time.Duration, s *step) {
	p, l := s.phone, s.phone.lane
	res := &result{step: s, at: at, radio: r.drawRadio(l.radios), cell: int(p.cell.Load())}
	res.newCell = s.timing == "" && p.newCell.Swap(false)
	app, caller := p.app.Load(), s.caller()
	res.ownSocket = caller != app.server
	if behind := l.air.Load().now() - at; behind >= call.DefaultTimeout || r.ctx.Err() != nil {
		res.latency, res.lag, res.err = behind, behind, errNeverSent
		r.ledger.results <- res
		return
	}
	l.air.Load().rouse(p, at)
	app.calls.Add(1)
	p.radio.Store(int64(res.radio))
	l.inFlight.Add(1)
	l.sent++
	p.called.Store(int64(at))
	p.calling.Store(res)
	end := func(reply client.Reply, err error) {
		res.latency, res.lag = p.now(l.air.Load())-at, time.Duration(res.late.Load())
		res.reply, res.err, res.held = reply, refusal(err), time.Duration(p.held.Load())
		r.ledger.results <- res
		app.calls.Add(-1)
		p.busy.Add(-1)
		l.inFlight.Add(-1)
	}
	p.actAt(at, func() {
		caller.Go(s.request(), func(reply client.Reply, err error) {
			// As in the example game, a player who has given up its presence session calls again at once.
			if err != nil && reply.Err.Code == client.SessionLost && !reply.Err.MaybeApplied && isPresence(s.group) {
				caller.Go(s.request(), end)
			} else {
				end(reply, err)
			}
		})
	})
	p.calling.Store(nil)
}
