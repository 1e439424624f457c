package operate

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/archives"
	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

func TestADrainWaitsForPendingWrites(t *testing.T) {
	reports := []service.Status{{}, {Draining: true, Streams: 2}, {Draining: true, DrainAwaits: "the directory may still name it"}, {Draining: true}}
	var asked atomic.Int64
	draining := client.NodeStatus{}
	draining.Name, draining.Standing = "e1", member.Draining
	entry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		n := draining
		n.Status = &reports[min(int(asked.Add(1)), len(reports))-1]
		_ = json.NewEncoder(w).Encode(client.ClusterStatus{Nodes: []client.NodeStatus{n}})
	}))
	defer entry.Close()
	var left []int64
	_, err := Connect([]string{entry.URL}, "token").awaitDrained(t.Context(), draining.Member, func(n int64) { left = append(left, n) })
	if err != nil || !slices.Equal(left, []int64{0, 2, 0}) {
		t.Errorf("the drain ends with %v, after being told of %v", err, left)
	}
}

func TestABackupNamesAGroupThatMayLackWrites(t *testing.T) {
	w, _ := newArchiveWriter(new(bytes.Buffer))
	c := &cut{archive: w, saved: map[call.Group]*saved{}, summary: &Summary{}}
	c.export = func(_ context.Context, g call.Group, _ time.Duration) ([]byte, bool, error) {
		return (&archives.Archive{Level: call.Causal, Unheard: map[call.Group]string{numbered(1): "e7"}[g]}).Bytes(), false, nil
	}
	err := errors.Join(c.save(t.Context(), numbered(0), 0), c.save(t.Context(), numbered(1), 0), c.noteLacks(t.Context()))
	if failed := c.list(); err != nil || c.summary.Groups != 2 || len(failed) != 1 || failed[0].Group != numbered(1) || !strings.Contains(failed[0].Cause, "e7") {
		t.Errorf("%d groups are saved, and %+v named: %v", c.summary.Groups, failed, err)
	}
}

func TestACommandThatFailsTellsOfAnEarlierRefusal(t *testing.T) {
	details := []string{"e1 may hold writes", "this node is cut off"}
	attempts, entry := 0, httptest.NewServer(http.NotFoundHandler())
	defer entry.Close()
	err := Connect([]string{entry.URL}, "token").Do(t.Context(), func(*client.Admin) error {
		attempts++
		return &client.Error{Code: client.NoQuorum, Detail: details[min(attempts-1, 1)]}
	})
	if client.CodeOf(err) != client.NoQuorum || !strings.Contains(err.Error(), details[0]) || !strings.Contains(err.Error(), details[1]) {
		t.Errorf("the error is %v", err)
	}
}
