package state

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"tagalong/internal/call"
)

// calmPair has groups of their own births, and no message fails unless a test says so.
func calmPair(t *testing.T, born uint64) *pair {
	p := &pair{T: t, Rand: rand.New(rand.NewPCG(1, 1)), sender: newReplica(), receiver: newReplica(), now: year2030, calm: true, ran: map[string]bool{}, failed: map[string]bool{}}
	p.sender.header.Level, p.receiver.header.Level = call.Strict, call.Strict
	p.sender.header.Born, p.receiver.header.Born = born, born+1
	return p
}

func (p *pair) send(messages ...string) {
	for _, message := range messages {
		p.sender.apply(p.now, sending(batchReceiver, message))
	}
}

// refuse has the next attempts fail at the receiver.
func (p *pair) refuse(attempts int) {
	for range attempts {
		p.now += longestBackoff
		p.sender.tend(p.now)
		a, bounce := NextAttempt(p.sender.keys, batchReceiver), &Bounce{Cause: "no", Version: 1}
		p.receiver.change(0, func(d *Draft) { d.FixBounce(batchSender, a.Number, bounce, p.now) })
		p.sender.change(0, func(d *Draft) { d.Conclude(a, bounce, p.now) })
	}
}

// drain sends all that goes unasked, and gives the messages that are then kept as unsure.
func (p *pair) drain() (unsure string) {
	for range 20 {
		p.now += longestBackoff
		p.sender.tend(p.now)
		p.post()
	}
	for _, f := range p.sender.unsure() {
		unsure += string(f.OutboxMessage.Argument)
	}
	if n := FailedCount(p.sender.keys); n != int64(len(unsure)) {
		p.Errorf("%d messages count as failed, and %q are unsure", n, unsure)
	}
	return unsure
}

func (r *replica) export(name Group) *Archive {
	archive := r.archive()
	archive.Source, archive.Born = name, r.header.Born
	return archive
}

// take imports an archive, or restores it.
func (p *pair) take(r *replica, saved *Archive, restores bool) {
	archive, _ := ParseArchive(saved.Bytes())
	archive.Exact = restores
	archive.SortOutMail(saved.Source, &r.header, r.keys)
	if r.importAll(p.T, archive.Bytes(), p.now); restores {
		r.change(0, func(d *Draft) { d.Raise(Barrier{Version: 1, Imported: true}) })
	}
}

func TestASenderThatWasSavedAmidABatchSeesThatItsRetriesCameLater(t *testing.T) {
	p := calmPair(t, 1)
	for i := range 10 {
		p.send(strconv.Itoa(i))
	}
	p.sender.change(0, func(d *Draft) { d.Gather(batchReceiver) })
	saved := p.sender.archive().Info().Mail[batchReceiver.Public()]
	p.refuse(2)
	if got := p.receiver.archive().Info().Mail[batchSender.Public()]; got.Received <= saved.Sent {
		t.Errorf("the retry has the number %d, and the saved batch goes up to %d", got.Received, saved.Sent)
	}
}

func TestAReceiptFromAnUndoneHistorySwallowsNoMessage(t *testing.T) {
	p := calmPair(t, 1)
	p.send("1")
	p.drain()
	p.send("2")
	sender, receiver := p.sender.export(batchSender), p.receiver.export(batchReceiver)
	p.refuse(3)
	later := p.receiver.export(batchReceiver)
	p.take(p.sender, sender, true)
	p.take(p.receiver, receiver, true)
	p.take(p.receiver, later, false)
	if unsure := p.drain(); !p.ran["2"] || unsure != "" {
		t.Errorf("%v have run, and %q are unsure", p.ran, unsure)
	}
}

func TestAnImportLeavesOutOnlyMessagesThatAreKnownToHaveLeft(t *testing.T) {
	for _, failures := range []int{0, 1} {
		for story, want := range map[string]string{"same history": "", "same history since a restore": "", "restored": "1", "another cluster": "1"} {
			p := calmPair(t, 1)
			backup := p.sender.export(batchSender)
			if story == "same history since a restore" {
				p.take(p.sender, backup, true)
			}
			p.send("1")
			p.refuse(failures)
			later := p.sender.export(batchSender)
			switch story {
			case "restored":
				p.take(p.sender, backup, true)
			case "another cluster":
				p = calmPair(t, 3)
			}
			p.now += 2 * longestBackoff
			p.send("2")
			p.drain()
			p.take(p.sender, later, false)
			p.take(p.sender, later, false)
			if unsure := p.drain(); unsure != want || p.ran["1"] != (want == "") {
				t.Errorf("%s, with %d failures: %v have run, and %q are unsure", story, failures, p.ran, unsure)
			}
		}
	}
}

func TestAPairThatMovesByExportAndImportKeepsAFailingMessage(t *testing.T) {
	old, p := calmPair(t, 1), calmPair(t, 3)
	old.send("1")
	old.drain()
	old.send("2")
	sender := old.sender.export(batchSender)
	old.refuse(2)
	p.take(p.receiver, old.receiver.export(batchReceiver), false)
	p.take(p.sender, sender, false)
	if unsure := p.drain(); unsure != "2" || len(p.ran) > 0 {
		t.Errorf("%v have run, and %q are unsure", p.ran, unsure)
	}
}

func TestAGroupsMessagesToItselfFollowItToAnotherName(t *testing.T) {
	const old, renamed = Group("f/ann"), Group("f/ann2")
	p := calmPair(t, 1)
	p.sender.apply(p.now, sending(old, "ran"), sending(old, "waits"), sending(renamed, "other"))
	p.sender.change(0, func(d *Draft) { d.FixOutcome(old, NextAttempt(d, old).Number, false, p.now) })
	archive, group, kept := p.sender.export(old), p.receiver, []string{}
	archive.SortOutMail(renamed, &group.header, group.keys)
	group.importAll(t, archive.Bytes(), p.now)
	for a := NextAttempt(group.keys, renamed); a != nil; a = NextAttempt(group.keys, renamed) {
		if _, fixed := Outcome(group.keys, renamed, a.Number, a.OutboxMessage.Imported); !fixed {
			kept = append(kept, string(a.OutboxMessage.Argument))
		}
		group.change(0, func(d *Draft) { d.Conclude(a, nil, p.now) })
	}
	for _, f := range group.unsure() {
		kept = append(kept, string(f.OutboxMessage.Argument))
	}
	if to := NextReceiver(group.keys, ""); to != "" || !slices.Equal(kept, []string{"waits", "other"}) {
		t.Errorf("%q run or are kept, and some wait for %q", kept, to)
	}
}

func TestADeletedGroupOwesWhatItSentToReceiversThatItHasForgotten(t *testing.T) {
	p := calmPair(t, 1)
	p.send("1")
	p.drain()
	early := p.sender.archive()
	p.send("2")
	p.drain()
	late := p.sender.archive()
	p.sender.tidy(keepUsually, p.now, nil)
	if before, after := early.Owes(p.sender.archive()), late.Owes(p.sender.archive()); len(before) != 1 || len(after) != 0 {
		t.Errorf("it owes %v since before its last message, and %v since after it", before, after)
	}
}
