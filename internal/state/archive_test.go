package state

import (
	"math/rand/v2"
	"testing"

	"tagalong/internal/call"
)

type noKeys struct{}

func (noKeys) Get(string) ([]byte, bool)                        { return nil, false }
func (noKeys) Scan(_, _ string, _ func(key, value []byte) bool) {}

func TestNoRequestRunsAgainAfterAnImport(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	source, ids := NewDraft(Header{Level: call.Strict}, noKeys{}), []RequestID{ParseRequestID("order 1")}
	for at := range int64(20) {
		ids = append(ids, NewRequestID(1000+at, random))
	}
	for _, id := range ids { // more than fit
		source.Record(id, Record{Digest: 7, Result: make([]byte, 1<<20)})
	}
	data := Export(&source.Header, source)
	archive, err := ParseArchive(data)
	if err != nil || len(data) > MaxArchiveBytes {
		t.Fatalf("an archive of %d bytes: %v", len(data), err)
	}
	target := NewDraft(Header{Level: call.Strict}, noKeys{})
	target.Import(archive, 2000)
	for i, id := range ids {
		if record, err := target.Header.Requests.Admit(target, id, 7, ""); record == nil && (i < 10 || err == nil || err.Code != call.RequestExpired) {
			t.Errorf("request %d has no record, and gets %v", i, err)
		}
	}
	if record, err := target.Header.Requests.Admit(target, NewRequestID(2000, random), 7, ""); record != nil || err != nil {
		t.Errorf("a new request gets %v, %v", record, err)
	}
}
