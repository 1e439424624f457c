package state

import (
	"bytes"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

func TestTheMessageOfASenderThatWasForgottenUnaskedMayHaveRun(t *testing.T) {
	d := NewDraft(Header{Level: call.Strict}, stored{})
	d.Cluster = version.Third
	d.FixOutcome("f/absent", 7, false, 1)
	d.ShedCounts(1)
	d.Header.Requests.Age += keepUsually
	step := d.NextTidying(10)
	step.Senders[0].Unknown = true
	d.Tidy(step, 1)
	d.Header.Deleted = true
	remains, err := ParseArchive(Remains(&d.Header, d))
	if err != nil {
		t.Fatal(err)
	}
	for number, unsure := range map[uint64]bool{6: true, 7: true, 8: false} {
		if bounce, fixed := Outcome(d, "f/absent", number, true); fixed != unsure || unsure && (bounce == nil || !bounce.Unsure) {
			t.Errorf("attempt %d gets %+v", number, bounce)
		}
		if _, known := remains.Took("f/absent", []Attempt{{Number: number, OutboxMessage: new(OutboxMessage)}}); known == unsure {
			t.Errorf("of attempt %d, the remains say known=%v", number, known)
		}
	}
}

func FuzzALedgerIsReadAsItWasWritten(f *testing.F) {
	f.Add(wire.Encode(&ledger{Horizon: 1}))
	f.Add(wire.Encode(&ledger{Shedding: true, Unasked: 7}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var written, read ledger
		if wire.Decode(bytes.Clone(data), &written) != nil {
			return
		}
		if err := wire.Decode(wire.Encode(&written), &read); err != nil || read != written {
			t.Fatalf("%+v is read as %+v, %v", written, read, err)
		}
	})
}
