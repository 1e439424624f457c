package operate

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/internal/archives"
	"tagalong/internal/call"
	"tagalong/internal/node/state"
)

func TestARestoreFitsTheSmallestNodesMemory(t *testing.T) {
	const groups, budget = 24, 16 << 20
	var file bytes.Buffer
	w, _ := newArchiveWriter(&file)
	err := w.putJSON(manifestEntry, manifest{Format: backupFormat})
	large := archives.Archive{Level: call.Strict, Keys: []state.Change{{Key: "ak", Value: make([]byte, 2<<20)}}}
	for i := range groups {
		err = errors.Join(err, w.putGroup(groupsPrefix, call.Group{Function: "f", Name: fmt.Sprint(i)}, large.Bytes()))
	}
	if err := errors.Join(err, w.putJSON(summaryEntry, Summary{Ended: time.Now(), Groups: groups}), w.close()); err != nil {
		t.Fatal(err)
	}
	var held, imported atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/archive") {
			if now := held.Add(r.ContentLength); now > budget {
				t.Errorf("the node holds %d bytes", now)
			}
			_, _ = io.Copy(io.Discard, r.Body)
			time.Sleep(200 * time.Millisecond)
			held.Add(-r.ContentLength)
			imported.Add(1)
		}
		_, _ = io.WriteString(w, `{"for_ms":600000,"nodes":[{"status":{"cluster_version":8}}]}`) // how long counts are kept, and the version; other answers may be empty
	}))
	defer node.Close()
	result, err := Connect([]string{node.URL}, "token").Restore(t.Context(), bytes.NewReader(file.Bytes()), RestoreOptions{})
	if err != nil || len(result.Failed) > 0 || imported.Load() != groups {
		t.Errorf("%d imports, and %+v, %v", imported.Load(), result, err)
	}
}

func TestAMoveIsAwaitedForAsLongAsItsGroupMayTake(t *testing.T) {
	for records, succeeds := range map[int]bool{1: false, 4_000_000: true} {
		var asked atomic.Int64
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost && asked.Add(1) <= maxAttempts {
				w.WriteHeader(http.StatusGatewayTimeout)
			}
			_, _ = fmt.Fprintf(w, `{"request_records":%d}`, records)
		}))
		if err := Connect([]string{node.URL}, "token").Move(t.Context(), call.Group{Function: "f", Name: "g"}, "n"); (err == nil) != succeeds {
			t.Errorf("with %d records: %v", records, err)
		}
		node.Close()
	}
}

func TestARestoreChangesNothingInAClusterWhoseVersionIsTooLow(t *testing.T) {
	var file bytes.Buffer
	w, _ := newArchiveWriter(&file)
	if err := errors.Join(w.putJSON(manifestEntry, manifest{Format: backupFormat}), w.putJSON(summaryEntry, Summary{Ended: time.Now()}), w.close()); err != nil {
		t.Fatal(err)
	}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			t.Errorf("the restore sends %s %s", r.Method, r.URL.Path)
		}
		_, _ = io.WriteString(w, `{"for_ms":600000,"nodes":[{"status":{"cluster_version":7}}]}`)
	}))
	defer node.Close()
	_, err := Connect([]string{node.URL}, "token").Restore(t.Context(), bytes.NewReader(file.Bytes()), RestoreOptions{Overwrite: true})
	if err == nil || !strings.Contains(err.Error(), "version 8, and this one is at 7") {
		t.Errorf("it gives %v", err)
	}
}

func TestOneGroupOfABackupIsItsLastEntry(t *testing.T) {
	var file bytes.Buffer
	w, _ := newArchiveWriter(&file)
	if err := errors.Join(w.putJSON(manifestEntry, manifest{Format: backupFormat}),
		w.putGroup(groupsPrefix, numbered(0), []byte("early")), w.putGroup(groupsPrefix, numbered(1), []byte("early")),
		w.putGroup(groupsPrefix, numbered(0), []byte("late")), w.putGroup(deletedPrefix, numbered(1), nil), w.putGroup(groupsPrefix, numbered(1), nil),
		w.putJSON(summaryEntry, Summary{Ended: time.Now(), Groups: 1}), w.close()); err != nil {
		t.Fatal(err)
	}
	for n, want := range []string{"late <nil>", "as deleted", "no group"} {
		state, err := SavedGroup(bytes.NewReader(file.Bytes()), numbered(n))
		if got := fmt.Sprintf("%s %v", state, err); !strings.Contains(got, want) {
			t.Errorf("group %d gives %s", n, got)
		}
	}
}
