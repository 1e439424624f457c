package operate

import (
	"bytes"
	"maps"
	"reflect"
	"strings"
	"testing"
	"time"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/service"
)

func TestDiagnose(t *testing.T) {
	node := func(name string, standing member.Standing, status *service.Status) (n client.NodeStatus) {
		n.Name, n.Kind, n.Standing, n.Status = name, member.Regional, standing, status
		return n
	}
	status := client.ClusterStatus{Nodes: []client.NodeStatus{
		node("a", member.Active, &service.Status{Ready: true, Down: []string{"gone"}}),
		node("b", member.Active, &service.Status{Ready: true}),
		node("c", member.Active, &service.Status{Ready: true}),
		node("gone", member.Removed, nil),
	}}
	if h := Diagnose(status, nil); !h.Healthy {
		t.Errorf("a sound cluster has %+v", h.Problems)
	}

	status.Nodes[0].Status.Catalog, status.Nodes[1].Status.Catalog = 8, 7 // and c, of an earlier release, gives none
	if h := Diagnose(status, nil); len(h.Problems) != 1 || strings.Join(h.Problems[0].Nodes, ",") != "b" {
		t.Errorf("with b behind, the cluster has %+v", h.Problems)
	}

	status.Nodes[0].Status = &service.Status{Ready: true, Down: []string{"b", "x"}, UnderStrength: 2, Awaiting: []string{"x"}}
	status.Nodes[1].Status.UnderStrength = 3
	status.Nodes = append(status.Nodes, node("x", member.Active, nil), node("y", member.Active, nil))
	h := Diagnose(status, func(string) (string, string) { return "killed", "start" })
	var got []string
	for _, p := range h.Problems {
		got = append(got, strings.Join(p.Nodes, ",")+": "+p.What+": "+p.Remedy)
	}
	for i, want := range []string{"a: can't reach b, which", "x,y: killed: start x y", "a: awaiting x after a restart", ": 5 groups are under strength"} {
		if h.Healthy || len(got) != 4 || !strings.HasPrefix(got[i], want) {
			t.Fatalf("problem %d should begin %q:\n%s", i, want, strings.Join(got, "\n"))
		}
	}
}

var sampleGroups = map[call.Group]string{{Function: "kv", Name: "a/../灯 %2F"}: "one", {Function: "f/g", Name: strings.Repeat("n", 512)}: "two"}

func sampleArchive(t testing.TB, format int) []byte {
	var file bytes.Buffer
	w, err := newArchiveWriter(&file)
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	check(err)
	check(w.putJSON(manifestEntry, manifest{Format: format}))
	check(w.put(modulesPrefix+"abc", []byte("code")))
	for g, state := range sampleGroups {
		check(w.putGroup(groupsPrefix, g, []byte(state)))
	}
	check(w.putJSON(summaryEntry, Summary{Ended: time.Unix(1, 0), Groups: 2}))
	check(w.close())
	return file.Bytes()
}

func TestABackupIsReadWholeOrRefused(t *testing.T) {
	read := func(file []byte) error {
		groups := map[call.Group]string{}
		c, err := readArchive(bytes.NewReader(file), func(_ *contents, _ int, g call.Group, state []byte) error {
			groups[g] = string(state)
			return nil
		})
		if err == nil && (!maps.Equal(groups, sampleGroups) || string(c.modules["abc"]) != "code") {
			t.Fatalf("misread as %v and %+v", groups, c)
		}
		return err
	}
	file := sampleArchive(t, backupFormat)
	if err := read(file); err != nil {
		t.Fatal(err)
	}
	for i := range file {
		if read(file[:i]) == nil {
			t.Fatalf("accepted the first %d of %d bytes", i, len(file))
		}
		flipped := bytes.Clone(file)
		flipped[i] ^= 4
		_ = read(flipped) // a few bits carry no meaning
	}
	if err := read(sampleArchive(t, 99)); err == nil || !strings.Contains(err.Error(), "format 99") {
		t.Errorf("a later format gave %v", err)
	}
}

func FuzzReadArchive(f *testing.F) {
	f.Add(sampleArchive(f, backupFormat))
	f.Fuzz(func(t *testing.T, file []byte) {
		groups := map[call.Group]bool{}
		c, err := readArchive(bytes.NewReader(file), func(_ *contents, _ int, g call.Group, state []byte) error {
			if groups[g] = true; len(state) == 0 {
				delete(groups, g)
			}
			return nil
		})
		if err == nil && c.summary.Groups != int64(len(groups)) {
			t.Errorf("read %d of %d groups", len(groups), c.summary.Groups)
		}
	})
}

func TestMissingVersions(t *testing.T) {
	history := func(modules string) (versions []client.Deployment) {
		for _, module := range strings.Fields(modules) {
			d := client.Deployment{Code: function.Code{Module: module}}
			if module == "migrating" {
				d.Manifest.Methods = map[string]function.Method{function.MigrateMethod: {}}
			}
			versions = append(versions, d)
		}
		return versions
	}
	for _, test := range [][3]string{{"a", "a a migrating b", "a migrating b"}, {"a b a", "a", ""}, {"", "a b", "a b"}, {"a", "a b migrating", "b migrating"}, {"x", "a b", "b"}, {"a b", "a", "a"}, {"a migrating b", "a migrating", "migrating"}} {
		steps, err := missingVersions(history(test[0]), history(test[1]), false)
		var got []client.Deployment
		for _, step := range steps {
			got = append(got, step.Deployment)
		}
		if err != nil || !reflect.DeepEqual(got, history(test[2])) {
			t.Errorf("%q: got %v, %v", test, got, err)
		}
	}
	if _, err := missingVersions(history("x"), history("a migrating"), false); err == nil {
		t.Error("a migrating function was renumbered")
	}
	if _, err := missingVersions(history("b"), history("a migrating b"), true); err == nil {
		t.Error("a postponed migration was left out")
	}
	if _, err := missingVersions(history("a migrating"), history("b"), false); err == nil {
		t.Error("another cluster's code took the place of a hook")
	}
}
