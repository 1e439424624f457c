package conformance

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"time"

	"tagalong/internal/api/record"
	"tagalong/internal/call"
	"tagalong/internal/tools/localtest"
)

func (p *phone) watchSince(g group, method, argument, cursor string) *command {
	return p.send("watch", g[0], g[1], method, argument, cursor)
}

func cursorMovesOn(s *stage) {
	const large = "9007199254740993" // which a double doesn't hold
	s.a.plays(func(a *attempt) {
		var argument struct{ N json.Number }
		_ = json.Unmarshal(a.Argument, &argument)
		results := map[json.Number][]string{
			"":    {`{"n":1,"items":"a"}`, `{"n":2,"items":"ab"}`},
			"1":   {`{"n":1,"items":""}`, `{"n":` + large + `,"items":"bc"}`},
			"2":   {`{"n":2,"items":""}`, `{"n":` + large + `,"items":"c"}`},
			large: {`{"items":"no cursor"}`},
		}[argument.N]
		if !strings.Contains(string(a.Argument), `"room":"é"`) || a.Resumed == (argument.N == "") { // or a copy that lags might answer
			s.Errorf("a watch has the argument %s, and resumed is %v", a.Argument, a.Resumed)
		}
		for _, result := range results {
			a.entry.send(a.socket, record.Answer(a.tag, call.Reply{Level: call.Bounded, Result: []byte(result)}))
		}
	})
	p := s.attach(s.a)
	watch, items := p.watchSince(g, "get", `{"room":"é"}`, "n"), ""
	watch.fails("bad_request")
	for _, result := range watch.shown() {
		var got struct{ Items string }
		_ = json.Unmarshal([]byte(result.text), &got)
		items += got.Items + "|"
	}
	if items != "a|bc|" && items != "ab|c|" {
		s.Errorf("the watch gave %s", items)
	}
	p.watchSince(g, "get", `[]`, "n").fails("bad_request")
}

func cursorKeepsDigits(s *stage) {
	const cell, cursor = `"cell":9926595690882924545`, `"n":[18446744073709551615,0.1234567890123456789012]`
	s.a.plays(func(a *attempt) {
		if !a.Resumed {
			a.reply(call.Reply{Level: call.Strict, Result: []byte(`{"line":` + strings.Repeat("[", 600) + `"]"` + strings.Repeat("]", 600) + `,` + cursor + `}`)})
		}
	})
	watch := s.attach(s.a).watchSince(g, "get", `{`+cell+`}`, "n")
	resumed := func(a *attempt) bool { return a.Resumed }
	await(s, "the watch goes on, or ends", func() bool { return len(s.a.got(resumed)) > 0 || watch.ended() })
	equal(s, "the watch has ended", watch.ended(), false)
	next := string(s.a.got(resumed)[0].Argument)
	equal(s, next+" is exact", strings.Contains(next, cell) && strings.Contains(next, cursor), true)
}

// In a gap, which lasts for as long as its reader takes, a player would count as absent.
func cursorLeavesNoGap(s *stage) {
	s.attach(s.a).watchSince(g, "get", `{"n":0}`, "n")
	first := s.a.gets("the watch", anything)
	tag, attempts := first.tag, 0
	s.locked(func() { first.reply(call.Reply{Level: call.Strict, Result: []byte(`{"n":1}`)}) })
	await(s, "the first watch is cancelled", func() bool {
		s.locked(func() { attempts = s.a.cancels[tag] })
		return attempts > 0
	})
	equal(s, "the argument of the last watch before that", string(s.a.got(anything)[attempts-1].Argument), `{"n":1}`)
}

func cursorAcrossARestore(s *stage) {
	for _, level := range []call.Level{call.Strict, call.Bounded} {
		e, epochs := s.newEntry("a"), []uint64{5000, 5001, 5001 + call.EpochLeap, 5002 + call.EpochLeap}
		e.plays(func(a *attempt) {
			var argument struct{ N int }
			if _ = json.Unmarshal(a.Argument, &argument); argument.N < len(epochs) {
				a.reply(call.Reply{Level: level, Epoch: epochs[argument.N], Result: fmt.Appendf(nil, `{"n":%d}`, argument.N+1)})
			}
		})
		watch := s.attach(e).watchSince(g, "get", `{"n":0}`, "n")
		watch.shows(`{"n":4}`)
		for _, result := range watch.shown() {
			equal(s, "the mark of "+result.text, result.sessionLost, result.text == `{"n":3}`)
		}
	}
}

// An entry's Ping may be far behind the results that it has sent.
func heartbeat(s *stage) {
	s.attach(s.a).watch(g, "get", "")
	a := s.a.gets("the watch", anything)
	await(s, "a heartbeat comes", func() (came bool) {
		s.locked(func() {
			s.a.send(a.socket, record.Answer(a.tag, call.Reply{Level: call.Strict, Result: []byte(strings.Repeat("x", 2000))}))
			_, came = s.a.cancels[0]
		})
		return came
	})
}

func deltas(s *stage) {
	p := s.attach(s.a)
	watch := p.watch(g, "get", "")
	a := s.a.gets("the watch", anything)
	send := func(kind record.Type, tag uint64, session, result string) {
		s.locked(func() {
			s.a.send(a.socket, record.Record{Type: kind, Tag: tag, Reply: call.Reply{Level: call.Causal, Session: session, Result: []byte(result)}})
		})
	}
	send(record.Result, a.tag, "token1", "one two")
	watch.shows("one two")
	send(record.Delta, a.tag+1000, "", "\x00\x00\x01") // of a watch that has ended
	send(record.Delta, a.tag, "\x00\x00\x05\x012\x00\x00", "\x00\x04\x03\x02, \x00\x03")
	send(record.Delta, a.tag, "\x00\x00\x06", "\x03é \x00\x08")
	watch.shows("é two, one")
	equal(s, "the session", p.do("session", g[0], g[1]), "token2")

	send(record.Delta, a.tag, "\x00\x00\x06", "\x00\x01\x7f")
	s.a.gets("the watch again, on a new socket", func(next *attempt) bool { return next.socket != a.socket })
	watch.shows("é two, one")
}

func chatAmidFaults(c *city) {
	c.Must("deploy", filepath.Join(localtest.Root(), "examples/lanternfield/functions/chat"))
	r, g, said := newRadio(c), group{"chat", "guild"}, 0
	reader, speaker := c.attach(r, "e1", "e2"), c.attach(nil, "e4")
	say := func(lines int) {
		var all []*command
		for range lines {
			said++
			all = append(all, speaker.start(g, "say", fmt.Sprintf(`{"text":"%d"}`, said)))
		}
		for _, line := range all {
			line.must()
		}
	}
	say(250) // several pages
	watch := reader.watchSince(g, "since", `{"n":0}`, "n")
	for _, event := range []func(){
		func() { r.address.Add(1) },
		func() { c.Move("chat/guild", "e1") },
		func() { c.Fault("kill", "e1") },
		func() { c.setEntries(reader, r, "e3", "e2") },
	} {
		say(30)
		event()
		say(30)
	}
	await(c, "every line has come", func() bool {
		heard := 0
		for _, result := range watch.shown() {
			var news struct{ Lines []struct{ Text string } }
			_ = json.Unmarshal([]byte(result.text), &news)
			for _, line := range news.Lines {
				if heard++; line.Text != fmt.Sprint(heard) {
					c.Fatalf("line %d is %s", heard, line.Text)
				}
			}
		}
		return heard == said
	})
}

// Sixty walkers in four tiles each step once a second. Steps that gather on a slow machine only take fewer bytes.
func crowdCostsLittle(c *city) {
	const walkers, tiles, seconds, mostBytes = 60, 4, 4, 5000
	r := newRadio(c)
	watcher, crowd := c.attach(r, "e1"), c.attach(nil, "e2")
	tile := func(i int) group { return group{"presence", fmt.Sprint("tile", i%tiles)} }
	step := func(i int, pause time.Duration) *command {
		time.Sleep(pause)
		return crowd.start(tile(i), "update", fmt.Sprintf(`{"player":"walker%d","lat":52.52%04d,"lon":13.40%04d}`, i, rand.IntN(1e4), rand.IntN(1e4)))
	}
	var watches []*command
	walk := func(steps int, pause time.Duration) {
		var all []*command
		for i := range steps {
			all = append(all, step(i%walkers, pause))
		}
		for _, step := range all {
			step.must()
		}
		for i := range tiles {
			if len(watches) == i {
				watches = append(watches, watcher.watch(tile(i), "nearby", "{}"))
			}
			watches[i].shows(crowd.call(tile(i), "nearby", "{}").text)
		}
	}
	walk(walkers, 0)
	before := r.received.Load()
	walk(seconds*walkers, time.Second/walkers)
	if bytes := (r.received.Load() - before) / seconds; bytes > mostBytes {
		c.Errorf("a step of each walker takes %d bytes", bytes)
	} else {
		c.Logf("a step of each walker takes %d bytes", bytes)
	}
}
