package main

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"
)

// A script builds a record by hand, one call a second.
type script struct {
	record
	group
}

func (s *script) add(c call) *call {
	c.Group, c.Level, c.Entry, c.Node, c.Status, c.Epoch, c.Timeout = s.name, s.level, "a", "a", 200, 1, time.Second
	c.Start = time.Duration(len(s.Calls)) * time.Second
	c.End = c.Start + time.Millisecond
	s.Calls = append(s.Calls, &c)
	return &c
}

// write makes write n, which is also its version.
func (s *script) write(client, n int, method, key string) *call {
	return s.add(call{Client: client, Method: method, Write: n, Version: uint64(n), Saved: "yes", Argument: argument{Key: key, N: 1, Value: strconv.Itoa(n)}})
}

// stamped makes write n a put of a local key, under the n-th UUIDv7.
func (s *script) stamped(client, n int) *call {
	w := s.write(client, n, "put", "local/k")
	w.ID = fmt.Sprintf("00000000-%04x-7000-8000-000000000000", n)
	return w
}

func (s *script) read(client int, version uint64, method string, r result) *call {
	return s.add(call{Client: client, Method: method, Version: version, Result: r, Argument: argument{Key: "k"}})
}

// dump shows the marks x and y that many times.
func (s *script) dump(client int, version uint64, x, y int64) *call {
	return s.read(client, version, "dump", result{Counts: map[string]int64{"x": x, "y": y}})
}

// nearby is a read at a time, which shows player p at the position that a write gave, or else nobody.
func (s *script) nearby(client int, at moment, write ...string) *call {
	read := s.read(client, 0, "nearby", result{Values: map[string]string{}})
	for _, n := range write {
		read.Result.Values["p"] = n
	}
	read.Start, read.End = at, at
	return read
}

func fail(c *call, status int, applied string) { c.Status, c.Applied, c.Saved = status, applied, "" }

// Each case builds a sound record, and returns the one change that breaks it.
func TestCheckerRejectsEachKindOfBrokenRecord(t *testing.T) {
	strict, register, bag, bounded, score, causal, square := kinds[0], kinds[1], kinds[2], kinds[3], kinds[4], kinds[5], kinds[6]
	for name, test := range map[string]struct {
		group
		broken promise
		build  func(s *script) (spoil func())
	}{
		"a lost write": {strict, linearizable, func(s *script) func() {
			s.write(1, 1, "add", "x")
			read := s.dump(2, 1, 1, 0)
			return func() { read.Result.Counts["x"] = 0 }
		}},
		"an unanswered write that is seen and then gone": {strict, linearizable, func(s *script) func() {
			fail(s.write(1, 1, "add", "x"), 504, "unknown")
			s.dump(2, 1, 1, 0)
			read := s.dump(2, 1, 1, 0)
			return func() { read.Result.Counts["x"] = 0 }
		}},
		"a stale register": {register, linearizable, func(s *script) func() {
			s.write(1, 1, "put", "k")
			s.write(1, 2, "put", "k")
			read := s.read(2, 2, "get", result{Value: new("2")})
			return func() { read.Result.Value = new("1") }
		}},
		"an item spent twice": {bag, linearizable, func(s *script) func() {
			s.write(1, 1, "grant", "k").Result.Count = 1
			s.write(1, 2, "spend", "k")
			second := s.write(2, 3, "spend", "k")
			fail(second, 422, "no")
			return func() { second.Status, second.Applied = 200, "" }
		}},
		"two owners in an epoch": {strict, oneOwner, func(s *script) func() {
			s.write(1, 1, "add", "x")
			next := s.write(1, 2, "add", "y")
			next.Node, next.Epoch = "b", 2
			return func() { next.Epoch = 1 }
		}},
		"writes on both sides of a partition": {strict, oneOwner, func(s *script) func() {
			s.Faults = []fault{{"partition", []string{"b"}, -2, -1, time.Hour, time.Hour}}
			s.write(1, 1, "add", "x")
			next := s.write(1, 2, "add", "y")
			return func() { next.Entry = "b" }
		}},
		"a falling version": {strict, versions, func(s *script) func() {
			s.write(1, 2, "add", "x")
			next := s.write(1, 3, "add", "y")
			return func() { next.Version = 1 }
		}},
		"a falling epoch": {strict, versions, func(s *script) func() {
			first := s.dump(1, 0, 0, 0)
			s.dump(1, 0, 0, 0)
			return func() { first.Epoch = 2 }
		}},
		"a bounded read that is too old": {bounded, boundedLag, func(s *script) func() {
			s.write(1, 1, "add", "x")
			read := s.dump(2, 0, 0, 0)
			return func() { read.Start, read.End = read.Start+bound, read.End+bound }
		}},
		"a score that is too old": {score, boundedLag, func(s *script) func() {
			s.write(1, 1, "add", "")
			read := s.read(2, 0, "get", result{})
			return func() { read.Start, read.End = read.Start+bound, read.End+bound }
		}},
		"a backup that lacks a write": {bounded, backedUp, func(s *script) func() {
			s.write(1, 1, "add", "x")
			s.Restored = []*call{s.dump(2, 1, 1, 0)}
			s.Calls = s.Calls[:1]
			return func() { s.Restored[0].Result.Counts["x"] = 0 }
		}},
		"a client's own write missing": {causal, causalOrder, func(s *script) func() {
			s.write(1, 1, "add", "x")
			read := s.dump(2, 0, 0, 0)
			return func() { read.Client = 1 }
		}},
		"an effect without its cause": {causal, causalOrder, func(s *script) func() {
			s.write(1, 1, "add", "x")
			s.dump(2, 0, 1, 0)
			s.write(2, 2, "add", "y")
			read := s.dump(3, 0, 1, 1)
			return func() { read.Result.Counts["x"] = 0 }
		}},
		"a replaced value that comes back": {causal, causalOrder, func(s *script) func() {
			s.write(1, 1, "put", "k")
			s.write(1, 2, "delete", "k")
			read := s.read(1, 0, "dump", result{})
			return func() { read.Result.Values = map[string]string{"k": "1"} }
		}},
		"replicas that differ": {causal, converges, func(s *script) func() {
			s.write(1, 1, "put", "k")
			s.write(2, 2, "put", "k")
			s.read(3, 0, "dump", result{Values: map[string]string{"k": "1"}}).Final = true
			read := s.read(4, 0, "dump", result{Values: map[string]string{"k": "1"}})
			read.Final = true
			return func() { read.Result.Values["k"] = "2" }
		}},
		"a position that ends early": {square, causalOrder, func(s *script) func() {
			s.write(1, 1, "update", "p")
			read := s.nearby(1, 10*time.Minute)
			return func() { read.Start, read.End = presenceLasts, presenceLasts }
		}},
		"a new position that ends with the old one": {square, converges, func(s *script) func() {
			s.write(1, 1, "update", "p")
			renewal := s.write(1, 2, "update", "p")
			s.nearby(2, 11*time.Minute).Final = true
			return func() { renewal.Start, renewal.End = 2*time.Minute, 2*time.Minute+1 }
		}},
		"replicas that differ on an old position": {square, converges, func(s *script) func() {
			s.write(1, 1, "update", "p")
			s.write(2, 2, "update", "p")
			s.nearby(3, 10*time.Minute, "1").Final = true
			read := s.nearby(4, 10*time.Minute)
			read.Final = true
			return func() { read.Result.Values["p"] = "2" }
		}},
		"an old value of a key that has no end": {causal, converges, func(s *script) func() {
			s.write(1, 1, "put", "p")
			read := s.nearby(2, time.Hour, "1")
			read.Final = true
			return func() { clear(read.Result.Values) }
		}},
		"a lower stamp that wins": {causal, converges, func(s *script) func() {
			s.stamped(1, 2)
			s.stamped(2, 1).Saved = "local"
			read := s.read(3, 0, "dump", result{Values: map[string]string{"local/k": "2"}})
			read.Final = true
			return func() { read.Result.Values["local/k"] = "1" }
		}},
		"stale_id for a key with no stamp": {causal, validRequest, func(s *script) func() {
			w := s.stamped(1, 1)
			fail(w, 409, "no")
			w.Code = "stale_id"
			return func() { w.Argument.Key = "k" }
		}},
		"an add that is local": {causal, wellFormed, func(s *script) func() {
			w := s.stamped(1, 1)
			local := reply{body: "{}", header: http.Header{"Tagalong-Saved": {"local"}, "Tagalong-Node": {"a"}, "Tagalong-Session": {"s"}}}
			w.Malformed = w.takeResult(local)
			return func() { w.Method = "add"; w.Malformed = w.takeResult(local) }
		}},
		"a saved write lost with one disk": {causal, converges, func(s *script) func() {
			s.Faults = []fault{{Kind: "wipe", Nodes: []string{"a"}, From: time.Second / 2}}
			w := s.stamped(1, 1)
			w.Saved = "local"
			s.dump(2, 0, 0, 0).Final = true
			return func() { w.Saved = "yes" }
		}},
		"a lost write that its session is not told of": {causal, causalOrder, func(s *script) func() {
			s.Faults = []fault{{Kind: "wipe", Nodes: []string{"a"}, From: time.Second / 2}}
			s.stamped(1, 1).Saved = "local"
			told := s.dump(1, 0, 0, 0)
			fail(told, 410, "no")
			told.Code = "session_lost"
			s.dump(1, 0, 0, 0)
			return func() { told.Status, told.Code = 503, "session_behind" }
		}},
		"a write applied twice": {causal, atMostOnce, func(s *script) func() {
			s.write(1, 1, "add", "x")
			s.write(1, 1, "add", "x")
			read := s.dump(1, 0, 1, 0)
			return func() { read.Result.Counts["x"] = 2 }
		}},
		"a repeat with another result": {bounded, remembered, func(s *script) func() {
			s.write(1, 1, "add", "x")
			again := s.write(1, 1, "add", "x")
			return func() { again.Result.Count++ }
		}},
		"an ID forgotten early": {bounded, remembered, func(s *script) func() {
			first := s.write(1, 1, "add", "x")
			first.Start -= time.Minute
			fail(s.write(1, 1, "add", "x"), 410, "no")
			return func() { first.Start = 0 }
		}},
		"applied: no, and applied": {strict, notApplied, func(s *script) func() {
			w := s.write(1, 1, "add", "x")
			fail(w, 503, "unknown")
			s.dump(2, 1, 1, 0)
			return func() { w.Applied = "no" }
		}},
		"a valid request not found": {strict, validRequest, func(s *script) func() {
			read := s.dump(1, 0, 0, 0)
			return func() { fail(read, 404, "no") }
		}},
		"an error with no code": {strict, wellFormed, func(s *script) func() {
			read := s.dump(1, 0, 0, 0)
			return func() { _, read.Malformed = reply{status: 503, body: "{}"}.problem() }
		}},
		"a cluster that refuses everything": {strict, answers, func(s *script) func() {
			return func() {
				for _, c := range s.Calls {
					fail(c, 503, "no")
				}
			}
		}},
		"a failed trial": {strict, fullStrength, func(s *script) func() {
			s.Trials = []trial{{fullStrength, "", true}}
			return func() { s.Trials[0].Met = false }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := &script{group: test.group}
			spoil := test.build(s)
			answered := call{Group: "kv/other", Level: s.level, Method: "dump", Status: 200}
			s.Calls = append(s.Calls, slices.Repeat([]*call{&answered}, 100)...) // so that one failure stays above the floor
			if err := check(&s.record).err(); err != nil {
				t.Fatalf("a sound record is rejected: %v", err)
			}
			spoil()
			if found := check(&s.record); found[test.broken] == nil {
				t.Fatalf("want a breach of %q, got %v", test.broken, found)
			}
		})
	}
}
