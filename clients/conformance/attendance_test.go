package conformance

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tagalong/internal/function"
	"tagalong/internal/tools/localtest"
)

// A player attends by a watch, so its client need only keep that going, and answer WebSocket's Ping frames.
func TestAttendance(t *testing.T) {
	forEachAdapter(t, func(t *testing.T, a adapter) {
		c := newCity(t, a)
		c.Must("deploy", filepath.Join(localtest.Root(), "examples/lanternfield/functions/chat"))
		r, g := newRadio(c), group{"chat", "guild"}
		server, ann := c.attach(nil, "e4"), c.logIn("ann")
		c.setEntries(ann, r, "e1", "e2")
		ann.awaitEntry("e1")
		online := func() string { return server.call(g, "online", "{}").text } // with the time of each join
		isOnline := func() bool { return strings.Contains(online(), `"ann"`) }

		watch := ann.watch(g, "online", "{}")
		await(c, "she has joined", isOnline)
		joined := online()
		ann.watch(g, "since", "{}")
		for _, event := range []func(){
			func() { r.address.Add(1) },
			func() { c.Move("chat/guild", "e1"); c.Fault("kill", "e1") },
			func() { c.setEntries(ann, r, "e3", "e2") },
		} {
			event()
			time.Sleep(function.RollPeriod)
		}
		// A client that keeps hearing from its entry has no cause to ping, so the entry does.
		for began := time.Now(); time.Since(began) < 2*function.DefaultGrace; time.Sleep(100 * time.Millisecond) {
			server.call(g, "say", `{"text":"hello"}`)
		}
		equal(c, "who is online", online(), joined)

		r.stuck.Lock() // as in a tunnel: nothing is closed
		await(c, "she has left", func() bool { return !isOnline() })
		r.stuck.Unlock()
		await(c, "she has joined again", isOnline)
		ann.do("stop", watch.tag)
		await(c, "she has left again", func() bool { return !isOnline() })
	})
}
