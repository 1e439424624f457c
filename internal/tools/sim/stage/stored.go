package stage

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/placement"
	"tagalong/internal/service"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
)

// StoredCluster is every key on every disk of a cluster whose power was cut. Package store has samples of the files that hold such keys.
type StoredCluster struct {
	At       time.Duration
	Disks    map[string]map[string][]byte
	Session  string            // of the client whose write is pending
	Sessions map[string]string // the same, by group, if there are several
}

// Testdata gives the path of a file in the simulator's testdata, whichever package's tests are running.
func Testdata(name string) string {
	_, source, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(source), "..", "testdata", name)
}

func StoredPath(format int) string { return Testdata(fmt.Sprintf("format-%d.gob.gz", format)) }

func StoredWorld() *Stage {
	p := sim.Calm(sim.SmallCity(city.Near, 1, 3, 4, 1))
	p.Policy = placement.Static
	return &Stage{World: sim.NewWorld(p, rand.New(rand.NewPCG(1, 1)), nil)}
}

// Two request IDs: a UUIDv7 from the world's first second, and a name.
const StoredID, StoredName = "01b8dac5-b400-7000-8000-000000000001", "order 1"

func Named(function, name string) call.Group { return call.Group{Function: function, Name: name} }

// Noise is what the simulator's functions add to results for their own audits.
var Noise = regexp.MustCompile(`,"(shows|release|last/[^"]+|ran/[^"]+)":\d+`)

// Expect repeats a call until it succeeds, which must be with the given result.
func (s *Stage) Expect(entry string, req call.Request, want string) (reply call.Reply) {
	s.Await(sim.ProgressWithin, func() string {
		if reply = s.CallAt(s.ByName[entry], req); reply.Err != nil {
			return fmt.Sprintf("%s of %s fails: %v", req.Method, req.Group, reply.Err)
		}
		return ""
	})
	if got := Noise.ReplaceAllString(string(reply.Result), ""); got != want {
		s.Failf("%s of %s at %s gives %s, want %s", req.Method, req.Group, entry, reply.Result, want)
	}
	return reply
}

func Invoking(g call.Group, method, argument, id string) call.Request {
	return call.Request{Group: g, Method: method, Argument: []byte(argument), ID: id}
}

var (
	StrictGroup, BoundedGroup, CausalGroup, EndedGroup = Named("kv", "strict"), Named("kv", "bounded"), Named("kv", "causal"), Named("kv", "ended")
	Sender, receiver                                   = Named("post", "sender"), Named("post", "receiver")
)

func (s *Stage) ReadStored(stored StoredCluster) {
	s.Now = stored.At + time.Second
	spaces := map[keyspace.Space]bool{}
	for _, m := range s.Machines {
		for key, value := range stored.Disks[m.Name] {
			m.Disk.Keys.Set(key, value)
			spaces[keyspace.Space(key[0])] = true
		}
		m.Start()
	}
	for _, space := range []keyspace.Space{
		keyspace.Copy, keyspace.Data, keyspace.Voter, keyspace.Identity, keyspace.Catalog,
		keyspace.Census, keyspace.Run, keyspace.Tombstone, keyspace.Witness, keyspace.Wake,
	} {
		if !spaces[space] {
			s.Failf("the sample has no key in space %c", space)
		}
	}
	for _, m := range s.Machines { // before any has heard from another
		versions := sim.Ask(m.Process, (*node.Node).Functions)
		motto := sim.Ask(m.Process, func(n *node.Node) []byte { return n.Setting("motto") })
		if len(versions) != 3 || versions[1].Code != (function.Code{Module: "release1", Export: "kv"}) || !versions[1].Manifest.Methods["put"].Write ||
			string(motto) != "onward" || len(sim.Ask(m.Process, (*node.Node).Members)) != len(s.Machines) {
			s.Failf("%s has functions %+v and the setting %q", m.Name, versions, motto)
		}
	}
	s.Await(sim.ProgressWithin, s.Weakness)
	if s.Stats["disks lost"] > 0 {
		s.Failf("a node has set its disk aside")
	}

	s.Expect("r3", Invoking(Sender, "audit", `{}`, ""), `{"counts":{"due/t":1,"lease/l":0,"sent/receiver":2}}`)
	s.Expect("r3", Invoking(receiver, "audit", `{}`, ""), `{"counts":{"got/sender":1}}`)
	for i, g := range []call.Group{StrictGroup, BoundedGroup, CausalGroup} {
		level, count := call.Strict+call.Level(i), []int{3, 3, 7}[i]
		s.Expect("e3", Invoking(g, "add", `{"key":"n","n":1}`, StoredID), `{"count":1}`)
		s.Expect("e3", Invoking(g, "add", `{"key":"n","n":2}`, StoredName), `{"count":3}`)
		dump := Invoking(g, "dump", `{}`, "")
		dump.Session = stored.Session
		s.Expect("e3", dump, fmt.Sprintf(`{"counts":{"n":%d},"values":{"word":"灯"}}`, count))
		info, err := s.Inspect(s.ByName["r2"], &sim.TrackedGroup{Group: g})
		if err != nil || info.Consistency != level || !slices.ContainsFunc(info.RecentMoves, func(m service.Move) bool { return m.From == "r1" && m.To == "e4" }) {
			s.Failf("%s is %+v: %v", g, info, err)
		}
	}
	if reply := s.CallAt(s.ByName["e3"], Invoking(EndedGroup, "dump", `{}`, "")); reply.Err == nil || reply.Err.Code != call.NotFound {
		s.Failf("the deleted group answers %s, %v", reply.Result, reply.Err)
	}
	s.Demand("fetch", func(at *node.Node, done func(*call.Error)) {
		at.GetBlob("module", func(data []byte, err *call.Error) {
			if err == nil && string(data) != "code" {
				s.Failf("the blob is %q", data)
			}
			done(err)
		})
	})

	s.Pass(25 * time.Second)
	s.Expect("r3", Invoking(Sender, "audit", `{}`, ""), `{"counts":{"due/t":0,"sent/receiver":2}}`)
	s.Expect("r3", Invoking(receiver, "audit", `{}`, ""), `{"counts":{"got/sender":2}}`)
}

func LoadStored(path string) (stored StoredCluster, _ error) {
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
