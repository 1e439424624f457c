package conformance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tagalong/client"
)

// traffic is one client's calls to a group of each level. They overlap, and some have too little time.
type traffic struct {
	*city
	phone   *phone
	streams []*stream
	stop    func()
}

type stream struct {
	level client.Level
	group group
	watch *command

	mu      sync.Mutex
	methods []string
	calls   []*command
}

const maxInFlight = 8

func (c *city) startTraffic(p *phone) *traffic {
	tr := &traffic{city: c, phone: p}
	stopping := make(chan struct{})
	var running sync.WaitGroup
	tr.stop = sync.OnceFunc(func() {
		close(stopping)
		running.Wait()
	})
	c.Cleanup(tr.stop)
	for i, level := range levels {
		s := &stream{level: level, group: c.kv(level)}
		s.watch = p.watch(s.group, "dump", "{}")
		first, _ := s.start(p, "dump", timeout)
		first.must()
		tr.streams = append(tr.streams, s)
		running.Go(func() { s.run(p, rand.New(rand.NewPCG(1, uint64(i))), stopping) })
	}
	return tr
}

func (s *stream) run(p *phone, random *rand.Rand, stopping <-chan struct{}) {
	var inFlight []*command
	for {
		next := time.After(time.Duration(random.IntN(40)) * time.Millisecond)
		var room <-chan struct{}
		if len(inFlight) == maxInFlight {
			next, room, inFlight = nil, inFlight[0].done, inFlight[1:]
		}
		select {
		case <-stopping:
			return
		case <-next:
		case <-room:
		}
		timeout := []time.Duration{10 * time.Millisecond, 200 * time.Millisecond, 5 * time.Second, 5 * time.Second, 5 * time.Second}[random.IntN(5)]
		call, _ := s.start(p, []string{"add", "put", "dump"}[random.IntN(3)], timeout)
		inFlight = append(inFlight, call)
	}
}

// start gives a call, and its number in the history.
func (s *stream) start(p *phone, method string, timeout time.Duration) (*command, int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	call := p.startWith(s.group, method, map[string]string{"add": one, "put": putting(len(s.calls)), "dump": "{}"}[method], timeout, "")
	s.methods, s.calls = append(s.methods, method), append(s.calls, call)
	return call, len(s.calls) - 1
}

// awaitProgress waits until a write that starts now has succeeded at each of some levels, and its group's watch has shown it.
func (tr *traffic) awaitProgress(at ...client.Level) {
	tr.Helper()
	for _, s := range tr.streams {
		if !slices.Contains(at, s.level) {
			continue
		}
		put, number := s.start(tr.phone, "put", timeout)
		put.must()
		await(tr, fmt.Sprintf("the %v watch has shown write %d", s.level, number), func() bool {
			shown := s.watch.shown()
			return len(shown) > 0 && parseState(tr, shown[len(shown)-1].text).value >= number
		})
	}
}

// check ends the traffic, and holds its record to the promises. The cluster must be whole again.
func (tr *traffic) check() {
	tr.Helper()
	tr.stop()
	for _, s := range tr.streams {
		put, _ := s.start(tr.phone, "put", timeout)
		put.must()
		tr.phone.do("flush")
		// A read with an ID of the caller's own goes to a bounded group's owner.
		last := tr.phone.startWith(s.group, "dump", "{}", timeout, "at-the-owner")
		s.methods, s.calls = append(s.methods, "dump"), append(s.calls, last)
		s.watch.shows(last.reply().text)

		h := history{level: s.level}
		for i, call := range s.calls {
			o := call.wait()
			e := event{method: s.methods[i], began: call.began, ended: o.at, code: o.code, applied: o.applied}
			if o.code == "" {
				e.state = parseState(tr, call.reply().text)
			}
			h.calls = append(h.calls, e)
		}
		for _, r := range s.watch.shown() {
			h.shown = append(h.shown, parseState(tr, r.text))
		}
		if err := h.check(); err != nil {
			tr.Errorf("in the %v group: %v", s.level, err)
			for i, call := range s.calls {
				tr.Logf("%d %s, from %s to %s: %q %s %s", i, s.methods[i], call.began.Format("05.000"), call.outcome.at.Format("05.000"), call.outcome.fields, call.outcome.code, call.outcome.applied)
			}
		}
	}
}
