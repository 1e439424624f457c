package client_test

import (
	"strings"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/api/apitest"
	"tagalong/internal/call"
)

// roaming gives a client whose connections have just died in silence. Its calls time out before those would be given up unprobed.
func (r *rig) roaming(nodes ...*apitest.Node) *client.Client {
	var ways []*relay
	var options client.Options
	for _, n := range nodes {
		way := newRelay(r, n.URL)
		entry := client.Entry{URL: way.URL}
		r.call(r.pool.NewClient(client.Options{Entries: []client.Entry{entry}}), put("")) // so that the Pool's socket is open
		ways, options.Entries = append(ways, way), append(options.Entries, entry)
	}
	p := r.pool.NewClient(options)
	for _, way := range ways {
		way.changeAddress()
	}
	return p
}

func TestAStreamOfCallsHidesNoChangeOfAddress(t *testing.T) {
	r := start(t, client.Config{})
	p, later := r.roaming(r.a), put(strings.Repeat("x", 3000))
	later.Unordered, later.Timeout = true, time.Second
	for first := begin(p, put("first")); ; begin(p, later) {
		select {
		case reply := <-first:
			if reply.Err != nil {
				t.Fatal(reply.Err)
			}
			return
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func TestALargeCallHidesNoChangeOfAddressFromTheStandby(t *testing.T) {
	r := start(t, client.Config{})
	large := put(strings.Repeat("x", call.MaxArgumentBytes))
	large.Timeout = 14 * time.Second // too short for a hedge
	p := r.roaming(r.a, r.b)
	r.call(p, large)
}
