package state

import (
	"maps"
	"math/rand/v2"
	"testing"

	"tagalong/internal/call"
)

// recover goes on from the state as it is, as the group's next generation.
func (r *replica) recover(name Group, now int64) {
	config := r.header.Config.Generation().Revival().RecoveryConfig([]VoterID{{Node: 1}})
	r.change(0, func(d *Draft) { d.Recover(name, config, Ballot{Owner: 1}, false, now) })
}

// withLostMessage saves a sender that has a message waiting, and then takes it back to before that was sent.
func withLostMessage(t *testing.T, hadChannel bool, goBack func(*pair)) (p *pair, saved *Archive) {
	p = calmPair(t, 1)
	if p.take(p.sender, p.sender.export(batchSender), false); hadChannel { // so the epochs have leapt
		p.send("0")
		p.drain()
	}
	survivor := p.sender.clone()
	p.send("1")
	saved, p.sender = p.sender.export(batchSender), survivor
	p.now += longestBackoff
	goBack(p)
	p.send("2")
	p.drain()
	return p, saved
}

var waysBack = map[string]func(*pair){
	"recovered": func(p *pair) { p.sender.recover(batchSender, p.now) },
	"loss accepted": func(p *pair) {
		p.sender.header.Position.Seq = 1
		p.sender.change(0, func(d *Draft) { d.Enter(HistoryOf("stamp"), batchSender, false, p.now) })
	},
}

func TestAnImportListsAMessageThatItsGroupLostByGoingBack(t *testing.T) {
	for way, goBack := range waysBack {
		for _, hadChannel := range []bool{false, true} {
			p, saved := withLostMessage(t, hadChannel, goBack)
			p.take(p.sender, saved, false)
			p.take(p.sender, saved, false)
			if unsure := p.drain(); unsure != "1" || p.ran["1"] {
				t.Errorf("%s: %v have run, and %q are unsure", way, p.ran, unsure)
			}
		}
	}
}

func TestAGroupThatHasGoneBackTrustsItsLaterArchives(t *testing.T) {
	for way, goBack := range waysBack {
		p, _ := withLostMessage(t, true, goBack)
		p.send("3")
		later := p.sender.export(batchSender)
		p.drain()
		if p.take(p.sender, later, false); p.drain() != "" {
			t.Errorf("%s: a message that has run is listed", way)
		}
	}
}

func TestARestoreListsAMessageToAKeptReceiverThatItsSenderLostByGoingBack(t *testing.T) {
	for way, goBack := range waysBack {
		p, saved := withLostMessage(t, true, goBack)
		kept := map[call.Group]Receipts{batchReceiver.Public(): p.receiver.archive().Receipts()}
		if unsure := saved.Reconcile(batchSender.Public(), p.sender.export(batchSender), kept, p.now); unsure != 1 {
			t.Errorf("%s: %d messages are unsure", way, unsure)
		}
	}
}

func TestARecoveredGroupTakesTheReceiptsOfWhatAnImportBringsBack(t *testing.T) {
	p := calmPair(t, 1)
	survivor := p.receiver.clone()
	p.send("1")
	attempt := NextAttempt(p.sender.keys, batchReceiver)
	p.receiver.change(0, func(d *Draft) { d.FixOutcome(batchSender, attempt.Number, false, p.now) })
	saved := p.receiver.export(batchReceiver)
	p.receiver = survivor
	p.receiver.recover(batchReceiver, p.now)
	p.take(p.receiver, saved, false)
	if bounce, fixed := Outcome(p.receiver.keys, batchSender, attempt.Number, false); !fixed || bounce != nil {
		t.Errorf("the message would run again: %v, %v", bounce, fixed)
	}
}

func (r *replica) clone() *replica { return &replica{r.header, maps.Clone(r.keys)} }

func TestAGroupThatWasRestoredIntoANewClusterKnowsItsBackupsMessage(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	old, restored := calmPair(t, NewBorn(batchSender, random)), calmPair(t, NewBorn(batchSender, random))
	old.send("1")
	old.refuse(1)
	saved := old.sender.export(batchSender)
	restored.now = old.now
	restored.take(restored.sender, saved, true)
	restored.take(restored.sender, saved, false)
	if unsure := restored.drain(); unsure != "" || !restored.ran["1"] {
		t.Errorf("%v have run, and %q are unsure", restored.ran, unsure)
	}
}
