package sim_test

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"flag"
	"os"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/version"
)

const ms = time.Millisecond

var record = flag.Bool("record", false, "write testdata for the current format; never replace that of a released one")

// lastReleased is the cluster version of the last release. Record a version's disks when it is released, and raise this.
const lastReleased = version.Fourth

func writeStored(s *stage.Stage) (stored stage.StoredCluster) {
	s.Found()
	s.Demand("deploy", sim.Deployment("kv", 0))
	s.Demand("deploy", sim.Deployment("kv", 1))
	s.Demand("deploy", sim.Deployment("post", 0))
	s.Demand("set", func(at *node.Node, done func(*call.Error)) { at.SetSetting("motto", []byte("onward"), done) })
	s.Demand("store", func(at *node.Node, done func(*call.Error)) { at.PutBlob("module", []byte("code"), done) })
	for i, g := range []call.Group{stage.StrictGroup, stage.BoundedGroup, stage.CausalGroup, stage.EndedGroup} {
		s.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g, call.Strict+call.Level(i%3), done) })
		s.Demand("move", func(at *node.Node, done func(*call.Error)) { at.Move(g, "r1", done) })
		s.Demand("move", func(at *node.Node, done func(*call.Error)) { at.Move(g, "e4", done) })
		s.Expect("e4", stage.Invoking(g, "put", `{"key":"word","value":"灯"}`, ""), `{}`)
		s.Expect("e4", stage.Invoking(g, "add", `{"key":"n","n":1}`, stage.StoredID), `{"count":1}`)
		s.Expect("e4", stage.Invoking(g, "add", `{"key":"n","n":2}`, stage.StoredName), `{"count":3}`)
	}
	s.Demand("delete", func(at *node.Node, done func(*call.Error)) { at.Delete(stage.EndedGroup, done) })

	s.Expect("e2", stage.Invoking(stage.Sender, "send", `{"key":"receiver"}`, ""), `{}`)
	for range 5 {
		s.Expect("e1", stage.Invoking(stage.CausalGroup, "count", `{"key":"n"}`, ""), `{"count":3}`)
		s.Expect("r2", stage.Invoking(stage.BoundedGroup, "count", `{"key":"n"}`, ""), `{"count":3}`)
		s.Pass(200 * ms)
	}
	s.Demand("hold", func(at *node.Node, done func(*call.Error)) { at.HoldMessages(stage.Sender, 20*time.Second, done) })
	s.Expect("e2", stage.Invoking(stage.Sender, "send", `{"key":"receiver"}`, ""), `{}`)
	s.Expect("e2", stage.Invoking(stage.Sender, "arm", `{"key":"t","n":1,"lat":20000}`, ""), `{}`)
	s.Expect("e2", stage.Invoking(stage.Sender, "lease", `{"key":"l","lat":20000}`, ""), `{}`)

	pending := s.Expect("e1", stage.Invoking(stage.CausalGroup, "add", `{"key":"n","n":4}`, "pending"), `{"count":7}`)
	s.Pass(time.Second)
	stored = stage.StoredCluster{At: s.Now, Disks: map[string]map[string][]byte{}, Session: pending.Session}
	for _, m := range s.Machines {
		m.CrashKeeping(0)
		stored.Disks[m.Name] = map[string][]byte{}
		m.Disk.Keys.Scan(func(key string, value []byte) bool {
			stored.Disks[m.Name][key] = value
			return true
		})
	}
	return stored
}

// If this fails after a change to a record, add a cluster version, go on reading the old records, and record the new format.
func TestDisksOfEveryFormatAreRead(t *testing.T) {
	t.Parallel()
	read := func(name string, stored stage.StoredCluster) {
		s := stage.StoredWorld()
		if failure := s.Try(func() { s.ReadStored(stored) }); failure != "" {
			t.Fatalf("%s: %s", name, failure)
		}
	}
	var fresh stage.StoredCluster
	s := stage.StoredWorld()
	if failure := s.Try(func() { fresh = writeStored(s) }); failure != "" {
		t.Fatal(failure)
	}
	read("written just now", fresh)
	if *record {
		var file bytes.Buffer
		packed := gzip.NewWriter(&file)
		if err := errors.Join(gob.NewEncoder(packed).Encode(fresh), packed.Close(), os.WriteFile(stage.StoredPath(int(version.Supported().Latest)), file.Bytes(), 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	for format := 1; format <= int(lastReleased); format++ {
		stored, err := stage.LoadStored(stage.StoredPath(format))
		if err != nil {
			t.Fatal(err)
		}
		read(stage.StoredPath(format), stored)
	}
}
