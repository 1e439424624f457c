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

// promiseRoom is what one lane has taken of its part of each page. A promise that doesn't fit waits for its sync.
type promiseRoom struct {
	pages [len(env.PromiseLog{}.Pages)]struct {
		mark  turn.Mark
		bytes int
	}
	coder  wire.Coder
	record []byte
}

func (r *promiseRoom) take(promise *markedUnconfirmed, lanes int) bool {
	const pageBytes = len(env.PromiseLog{}.Pages[0].UnconfirmedWrites)
	page := &r.pages[int(promise.mark)%len(r.pages)]
	if page.mark < promise.mark {
		page.mark, page.bytes = promise.mark, 0
	}
	r.record = r.coder.Append(r.record[:0], &promise.UnconfirmedWrite)
	page.bytes += len(r.record)
	return page.bytes <= pageBytes/lanes || mutant.On("a promise leaves though its log is full")
}

func (g *Guard) openPromises() {
	log := g.turns.Host.PromiseLog()
	if g.promises.log = log; log != nil && g.turns.Fresh { // it is another disk's
		log.Run = 0
		clear(log.Pages[:])
	}
}

func (g *Guard) promiseEarly(promise *UnconfirmedWrite, mark turn.Mark) {
	p := &g.promises
	if g.watermark == nil || mark <= g.turns.Synced() {
		return
	}
	if g.record = g.coder.Append(g.record[:0], promise); p.log != nil && !p.add(g.record, mark) {
		p.log.Unlogged = max(p.log.Unlogged, uint64(mark)) // which promiseRoom should have prevented
	}
	p.latest = max(p.latest, mark)
	g.watermark.Promised = max(g.watermark.Promised, uint64(mark))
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
