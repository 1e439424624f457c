package rollback

import (
	"slices"

	"tagalong/internal/env"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// An early promise is all that a run says before its disk holds it. Each raises the watermark above the disk, and is logged beside it
// as an unconfirmed write. The next run makes the logged ones again, and has then lost nothing that an absent peer could give back.

type promises struct {
	log       *env.PromiseLog    // may be nil
	latest    turn.Mark          // covers this run's early promises
	forgotten []UnconfirmedWrite // the last run's
}

// lanePromises are one lane's. They are logged in the page of the sync that is to come at its merge, of which each lane has a part.
type lanePromises struct {
	unlogged []byte
	coder    wire.Coder
	logged   int       // bytes, in the page of
	count    turn.Mark // this sync
}

// take reports whether a promise fits. One that doesn't waits for its sync.
func (p *lanePromises) take(promise *UnconfirmedWrite, lane *turn.Agenda) bool {
	const pageBytes = len(env.PromiseLog{}.Pages[0].UnconfirmedWrites)
	if lane.Issued(p.count) {
		p.logged = 0
	}
	more := p.coder.Append(p.unlogged, promise)
	if p.logged+len(more) > pageBytes/lane.Lanes && !mutant.On("a promise leaves though its log is full") {
		return false
	}
	p.unlogged = more
	return true
}

func (g *Guard) openPromises() {
	log := g.turns.Host.PromiseLog()
	if g.promises.log = log; log != nil && g.turns.Fresh { // it is another disk's
		log.Run = 0
		clear(log.Pages[:])
	}
}

func (g *Guard) logPromises(of *lanePromises) {
	p, count, made := &g.promises, g.turns.Unsynced(), of.unlogged
	if of.unlogged = made[:0]; len(made) == 0 || g.watermark == nil {
		return
	}
	if of.count != count {
		of.count, of.logged = count, 0
	}
	if of.logged += len(made); p.log != nil && !p.add(made, count) {
		p.log.Unlogged = uint64(count) // which take should have prevented
	}
	p.latest, g.watermark.Promised = count, uint64(count)
}

// add reuses the page of an earlier mark. That is synced, since only one sync is in flight and one to come.
func (p *promises) add(unconfirmed []byte, mark turn.Mark) (logged bool) {
	page := &p.log.Pages[int(mark)%len(p.log.Pages)]
	if page.Mark != uint64(mark) {
		page.Length, page.Mark = 0, uint64(mark)
	}
	if page.Length+uint64(len(unconfirmed)) > uint64(len(page.UnconfirmedWrites)) {
		return false
	}
	page.Length += uint64(copy(page.UnconfirmedWrites[page.Length:], unconfirmed))
	return true
}

// notePromises follows each sync.
func (g *Guard) notePromises() {
	p := &g.promises
	if g.watermark.Promised = uint64(p.latest); p.log != nil && p.log.Run != g.turns.Run {
		p.log.Run, p.log.Unlogged = g.turns.Run, 0
	}
}

// recallPromises reports whether the log has all that a run promised beyond a mark.
func (g *Guard) recallPromises(run uint64, reached turn.Mark) bool {
	log := g.promises.log
	if log == nil || log.Run != run || log.Unlogged > uint64(reached) {
		return false
	}
	var all []UnconfirmedWrite
	for i := range log.Pages {
		page := &log.Pages[i]
		rest := slices.Clone(page.UnconfirmedWrites[:min(page.Length, uint64(len(page.UnconfirmedWrites)))])
		for page.Mark > uint64(reached) && len(rest) > 0 {
			var err error
			all = append(all, UnconfirmedWrite{})
			if rest, err = g.coder.Next(rest, &all[len(all)-1]); err != nil {
				return false
			}
		}
	}
	g.promises.forgotten = all
	return true
}

// ForgottenPromises gives those of the last run that the disk lacks. The caller must make them again before the first turn ends.
func (g *Guard) ForgottenPromises() []UnconfirmedWrite { return g.promises.forgotten }
