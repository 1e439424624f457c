package state

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"tagalong/internal/call"
)

const batchSender, batchReceiver = Group("f/sender"), Group("f/receiver")

// pair is two groups whose batches break off anywhere, and whose answers get lost.
type pair struct {
	*testing.T
	*rand.Rand
	seed             uint64
	sender, receiver *replica
	now              int64
	calm             bool
	sent             []string // in the history that stands
	ran, failed      map[string]bool
	copies           [][]Attempt
}

func (p *pair) arrive(batch []Attempt) (progress Progress) {
	_, repeat := Outcome(p.receiver.keys, batchSender, batch[0].Number, batch[0].OutboxMessage.Imported)
	for i, a := range batch {
		bounce, fixed := Outcome(p.receiver.keys, batchSender, a.Number, a.OutboxMessage.Imported)
		if !fixed && (repeat || i > 0 && !p.calm && p.IntN(6) == 0) {
			break
		}
		if !fixed {
			bounce = p.run(string(a.OutboxMessage.Argument))
			p.receiver.change(0, func(d *Draft) { d.FixOutcome(batchSender, a.Number, bounce != nil, p.now) })
		}
		if progress = (Progress{Last: uint64(i), Bounce: bounce}); bounce != nil {
			break
		}
	}
	return progress
}

func (p *pair) run(message string) *Bounce {
	if !p.calm && p.IntN(8) == 0 || !p.calm && p.failed[message] && p.IntN(8) > 0 {
		p.failed[message] = true
		return &Bounce{Cause: "no", Version: 1, Overran: true}
	}
	earlier := p.sent[:max(slices.Index(p.sent, message), 0)]
	if p.ran[message] || slices.ContainsFunc(earlier, func(e string) bool { return !p.ran[e] && !p.failed[e] }) {
		p.Fatalf("seed %d: message %s ran twice, or out of its turn", p.seed, message)
	}
	p.ran[message] = true
	return nil
}

func (p *pair) post() (size int) {
	batch := NextBatch(p.sender.keys, batchReceiver)
	if batch == nil {
		return 0
	}
	p.copies = append(p.copies, batch)
	progress := p.arrive(batch)
	if !p.calm && progress.Last > 0 && p.IntN(3) == 0 { // a repeat was answered while the batch still ran
		progress = Progress{Last: p.Uint64N(progress.Last)}
	}
	if p.calm || p.IntN(4) > 0 {
		p.sender.change(0, func(d *Draft) {
			d.ConcludeBatch(batch, progress, p.now)
			d.Gather(batchReceiver)
		})
	}
	return len(batch)
}

func TestEachMessageOfABatchRunsOnceAndInItsTurn(t *testing.T) {
	passing := 0
	for seed := range uint64(500) {
		p := &pair{T: t, Rand: rand.New(rand.NewPCG(seed, 4)), seed: seed, sender: newReplica(), receiver: newReplica(), now: year2030, ran: map[string]bool{}, failed: map[string]bool{}}
		p.sender.header.Level, p.receiver.header.Level = call.Strict, call.Strict
		var backup *Archive
		var saved []string
		saveAt := p.IntN(200)
		restoreAt := saveAt + 1 + p.IntN(20)
		for step := range 200 {
			switch n := p.IntN(16); {
			case step == saveAt:
				backup, saved = p.sender.archive(), slices.Clone(p.sent)
			case step == restoreAt && seed%2 == 0: // which keeps the receiver, and fences off the copies
				p.sender.restoreBeside(t, backup, batchSender, p.receiver, batchReceiver, p.now)
				p.sent, p.copies, p.now = saved, nil, p.now+1
			case step == restoreAt: // of both, as they are
				backup = p.sender.archive()
				backup.Exact, p.copies = true, nil
				p.sender.importAll(t, backup.Bytes(), p.now)
			case n < 6:
				p.sent = append(p.sent, strconv.Itoa(step))
				sentAt := p.now
				if seed%4 < 2 { // the numbers have no gaps, but for the time that a restore takes
					sentAt = int64(min(step/restoreAt, 1))
				}
				p.sender.apply(sentAt, sending(batchReceiver, strconv.Itoa(step)))
			case n < 9:
				p.now += p.Int64N(400_000)
				p.sender.tend(p.now)
			case n < 11 && len(p.copies) > 0:
				p.arrive(p.copies[p.IntN(len(p.copies))])
			case p.post() > 1 && p.sender.header.Failing:
				passing++
			}
		}
		p.calm = true
		for range 2*len(p.sent) + 10 {
			p.now += longestBackoff
			p.sender.tend(p.now)
			p.post()
		}
		if i := slices.IndexFunc(p.sent, func(message string) bool { return !p.ran[message] }); i >= 0 || p.sender.header.Bytes != 0 {
			t.Fatalf("seed %d: message %d never ran, or the sender keeps some: %+v", seed, i, p.sender.header)
		}
	}
	if passing == 0 {
		t.Error("no batch ever passed a failed message")
	}
}

func TestTheRemainsOfAReceiverSayHowMuchOfABatchItTook(t *testing.T) {
	batch := []Attempt{{OutboxMessage: new(OutboxMessage), Number: 10}, {OutboxMessage: new(OutboxMessage), Number: 11}, {OutboxMessage: new(OutboxMessage), Number: 20}}
	for last, want := range map[receipt]int{{Number: 9}: 0, {Number: 10, Bounced: true}: 0, {Number: 11}: 2, {Number: 11, Bounced: true}: 1, {Number: 20}: 3, {Number: 21}: 0} {
		receiver := newReplica()
		receiver.header.Level = call.Strict
		receiver.change(0, func(d *Draft) { d.FixOutcome(batchSender, last.Number, last.Bounced, year2030) })
		if took, known := receiver.archive().Took(batchSender, batch); took != want || known != (last.Number <= 20) {
			t.Errorf("after %+v it took %d, not %d, and known is %v", last, took, want, known)
		}
	}
}

func TestMessagesThatCameBackProveNoLink(t *testing.T) {
	for last := range uint64(2) {
		p := calmPair(t, 1)
		p.send("1", "2")
		p.sender.change(0, func(d *Draft) {
			d.Gather(batchReceiver)
			d.ConcludeBatch(NextBatch(d, batchReceiver), Progress{Last: last, Returned: true}, p.now)
		})
		if counts := p.sender.archive().Info().Mail[batchReceiver.Public()]; !counts.Untaken {
			t.Errorf("%d messages came back, and left %+v", last+1, counts)
		}
	}
}
