package operate

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
)

func TestBatchesLeaveAnEntryThatIsOut(t *testing.T) {
	sound := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer sound.Close()
	c := Connect([]string{sound.URL, sound.URL, sound.URL}, "t")
	var tries, done atomic.Int32
	b := c.newBatches(t.Context(), 3, bulkJob{
		request: func(a *client.Admin, _ context.Context, items []client.BulkItem) ([]client.BulkItem, error) {
			if a == c.at(1) {
				tries.Add(1)
				return nil, call.Errorf(client.Unavailable, "the node has stopped answering")
			}
			done.Add(1)
			return items, nil
		},
		single: func(item client.BulkItem) { t.Errorf("%v went singly", item.Group) },
	})
	const batches = 30
	for i := range batches {
		if err := b.add(client.BulkItem{Group: call.Group{Function: "kv", Name: fmt.Sprint(i)}}); err != nil {
			t.Fatal(err)
		}
		b.send()
		for i == 2 && done.Load() < 3 {
			time.Sleep(time.Millisecond)
		}
	}
	if err := b.finish(); err != nil || tries.Load() != 1 {
		t.Errorf("the entry was tried %d times: %v", tries.Load(), err)
	}
}
