package sim

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/placement"
	"tagalong/internal/service"
	"tagalong/internal/tools/city"
	"tagalong/internal/version"
)

var record = flag.Bool("record", false, "write testdata for the current format; never replace that of a released one")

// storedCluster is every key on every disk of a cluster whose power was cut. Package store has samples of the files that hold such keys.
type storedCluster struct {
	At       time.Duration
	Disks    map[string]map[string][]byte
	Session  string            // of the client whose write is pending
	Sessions map[string]string // the same, by group, if there are several
}

// lastReleased is the cluster version of the last release. Record a version's disks when it is released, and raise this.
const lastReleased = version.Third

func storedPath(format int) string { return fmt.Sprintf("testdata/format-%d.gob.gz", format) }

func storedWorld() *stage {
	p := calm(smallCity(city.Near, 1, 3, 4, 1))
	p.policy = placement.Static
	return &stage{world: newWorld(p, rand.New(rand.NewPCG(1, 1)), nil)}
}

// Two request IDs: a UUIDv7 from the world's first second, and a name.
const storedID, storedName = "01b8dac5-b400-7000-8000-000000000001", "order 1"

func named(function, name string) call.Group { return call.Group{Function: function, Name: name} }

// noise is what the simulator's functions add to results for their own audits.
var noise = regexp.MustCompile(`,"(shows|release|last/[^"]+|ran/[^"]+)":\d+`)

// expect repeats a call until it succeeds, which must be with the given result.
func (s *stage) expect(entry string, req call.Request, want string) (reply call.Reply) {
	s.await(progressWithin, func() string {
		if reply = s.callAt(s.byName[entry], req); reply.Err != nil {
			return fmt.Sprintf("%s of %s fails: %v", req.Method, req.Group, reply.Err)
		}
		return ""
	})
	if got := noise.ReplaceAllString(string(reply.Result), ""); got != want {
		s.failf("%s of %s at %s gives %s, want %s", req.Method, req.Group, entry, reply.Result, want)
	}
	return reply
}

func invoking(g call.Group, method, argument, id string) call.Request {
	return call.Request{Group: g, Method: method, Argument: []byte(argument), ID: id}
}

var (
	strictGroup, boundedGroup, causalGroup, endedGroup = named("kv", "strict"), named("kv", "bounded"), named("kv", "causal"), named("kv", "ended")
	sender, receiver                                   = named("post", "sender"), named("post", "receiver")
)

func (s *stage) writeStored() (stored storedCluster) {
	s.found()
	s.demand("deploy", deployment("kv", 0))
	s.demand("deploy", deployment("kv", 1))
	s.demand("deploy", deployment("post", 0))
	s.demand("set", func(at *node.Node, done func(*call.Error)) { at.SetSetting("motto", []byte("onward"), done) })
	s.demand("store", func(at *node.Node, done func(*call.Error)) { at.PutBlob("module", []byte("code"), done) })
	for i, g := range []call.Group{strictGroup, boundedGroup, causalGroup, endedGroup} {
		s.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g, call.Strict+call.Level(i%3), done) })
		s.demand("move", func(at *node.Node, done func(*call.Error)) { at.Move(g, "r1", done) })
		s.demand("move", func(at *node.Node, done func(*call.Error)) { at.Move(g, "e4", done) })
		s.expect("e4", invoking(g, "put", `{"key":"word","value":"灯"}`, ""), `{}`)
		s.expect("e4", invoking(g, "add", `{"key":"n","n":1}`, storedID), `{"count":1}`)
		s.expect("e4", invoking(g, "add", `{"key":"n","n":2}`, storedName), `{"count":3}`)
	}
	s.demand("delete", func(at *node.Node, done func(*call.Error)) { at.Delete(endedGroup, done) })

	s.expect("e2", invoking(sender, "send", `{"key":"receiver"}`, ""), `{}`)
	for range 5 {
		s.expect("e1", invoking(causalGroup, "count", `{"key":"n"}`, ""), `{"count":3}`)
		s.expect("r2", invoking(boundedGroup, "count", `{"key":"n"}`, ""), `{"count":3}`)
		s.pass(200 * ms)
	}
	s.demand("hold", func(at *node.Node, done func(*call.Error)) { at.HoldMessages(sender, 20*time.Second, done) })
	s.expect("e2", invoking(sender, "send", `{"key":"receiver"}`, ""), `{}`)
	s.expect("e2", invoking(sender, "arm", `{"key":"t","n":1,"lat":20000}`, ""), `{}`)
	s.expect("e2", invoking(sender, "lease", `{"key":"l","lat":20000}`, ""), `{}`)

	pending := s.expect("e1", invoking(causalGroup, "add", `{"key":"n","n":4}`, "pending"), `{"count":7}`)
	s.pass(time.Second)
	stored = storedCluster{At: s.now, Disks: map[string]map[string][]byte{}, Session: pending.Session}
	for _, m := range s.machines {
		m.crashKeeping(0)
		stored.Disks[m.Name] = map[string][]byte{}
		m.disk.keys.Scan(func(key string, value []byte) bool {
			stored.Disks[m.Name][key] = value
			return true
		})
	}
	return stored
}

func (s *stage) readStored(stored storedCluster) {
	s.now = stored.At + time.Second
	spaces := map[keyspace.Space]bool{}
	for _, m := range s.machines {
		for key, value := range stored.Disks[m.Name] {
			m.disk.keys.Set(key, value)
			spaces[keyspace.Space(key[0])] = true
		}
		m.start()
	}
	for _, space := range []keyspace.Space{
		keyspace.Copy, keyspace.Data, keyspace.Voter, keyspace.Identity, keyspace.Catalog,
		keyspace.Census, keyspace.Run, keyspace.Tombstone, keyspace.Witness, keyspace.Wake,
	} {
		if !spaces[space] {
			s.failf("the sample has no key in space %c", space)
		}
	}
	for _, m := range s.machines { // before any has heard from another
		versions := ask(m.process, (*node.Node).Functions)
		motto := ask(m.process, func(n *node.Node) []byte { return n.Setting("motto") })
		if len(versions) != 3 || versions[1].Code != (function.Code{Module: "release1", Export: "kv"}) || !versions[1].Manifest.Methods["put"].Write ||
			string(motto) != "onward" || len(ask(m.process, (*node.Node).Members)) != len(s.machines) {
			s.failf("%s has functions %+v and the setting %q", m.Name, versions, motto)
		}
	}
	s.await(progressWithin, s.weakness)
	if s.stats["disks lost"] > 0 {
		s.failf("a node has set its disk aside")
	}

	s.expect("r3", invoking(sender, "audit", `{}`, ""), `{"counts":{"due/t":1,"lease/l":0,"sent/receiver":2}}`)
	s.expect("r3", invoking(receiver, "audit", `{}`, ""), `{"counts":{"got/sender":1}}`)
	for i, g := range []call.Group{strictGroup, boundedGroup, causalGroup} {
		level, count := call.Strict+call.Level(i), []int{3, 3, 7}[i]
		s.expect("e3", invoking(g, "add", `{"key":"n","n":1}`, storedID), `{"count":1}`)
		s.expect("e3", invoking(g, "add", `{"key":"n","n":2}`, storedName), `{"count":3}`)
		dump := invoking(g, "dump", `{}`, "")
		dump.Session = stored.Session
		s.expect("e3", dump, fmt.Sprintf(`{"counts":{"n":%d},"values":{"word":"灯"}}`, count))
		info, err := s.inspect(s.byName["r2"], &group{Group: g})
		if err != nil || info.Consistency != level || !slices.ContainsFunc(info.RecentMoves, func(m service.Move) bool { return m.From == "r1" && m.To == "e4" }) {
			s.failf("%s is %+v: %v", g, info, err)
		}
	}
	if reply := s.callAt(s.byName["e3"], invoking(endedGroup, "dump", `{}`, "")); reply.Err == nil || reply.Err.Code != call.NotFound {
		s.failf("the deleted group answers %s, %v", reply.Result, reply.Err)
	}
	s.demand("fetch", func(at *node.Node, done func(*call.Error)) {
		at.GetBlob("module", func(data []byte, err *call.Error) {
			if err == nil && string(data) != "code" {
				s.failf("the blob is %q", data)
			}
			done(err)
		})
	})

	s.pass(25 * time.Second)
	s.expect("r3", invoking(sender, "audit", `{}`, ""), `{"counts":{"due/t":0,"sent/receiver":2}}`)
	s.expect("r3", invoking(receiver, "audit", `{}`, ""), `{"counts":{"got/sender":2}}`)
}

// If this fails after a change to a record, add a cluster version, go on reading the old records, and record the new format.
func TestDisksOfEveryFormatAreRead(t *testing.T) {
	t.Parallel()
	read := func(name string, stored storedCluster) {
		s := storedWorld()
		if failure := s.try(func() { s.readStored(stored) }); failure != "" {
			t.Fatalf("%s: %s", name, failure)
		}
	}
	var fresh storedCluster
	s := storedWorld()
	if failure := s.try(func() { fresh = s.writeStored() }); failure != "" {
		t.Fatal(failure)
	}
	read("written just now", fresh)
	if *record {
		var file bytes.Buffer
		packed := gzip.NewWriter(&file)
		if err := errors.Join(gob.NewEncoder(packed).Encode(fresh), packed.Close(), os.WriteFile(storedPath(int(version.Supported().Latest)), file.Bytes(), 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	for format := 1; format <= int(lastReleased); format++ {
		stored, err := loadStored(storedPath(format))
		if err != nil {
			t.Fatal(err)
		}
		read(storedPath(format), stored)
	}
}

func loadStored(path string) (stored storedCluster, _ error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return stored, err
	}
	packed, err := gzip.NewReader(bytes.NewReader(file))
	if err == nil {
		err = gob.NewDecoder(packed).Decode(&stored)
	}
	return stored, err
}
