package e2e

import (
	"go/build"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tagalong/internal/tools/localtest"
)

// A layer's packages, and those below them, may import each other and the layers that it uses.
type layer struct{ name, packages, uses string }

// The last layer takes every package that is not listed, so a new one starts under the node's rules.
var layers = []layer{
	{"command", "cmd cli packaging", "tools launcher process client archives build model contracts"},
	{"tests", "audit e2e tools/localtest tools/webtest", ""},
	{"tools", "tools/operate tools/replay tools/bench tools/bulk examples clients", "launcher client archives build model guest sockets contracts"},
	{"launcher", "tools/local", "process client model guest policy contracts"},
	{"stories", "tools/sim/stage tools/sim/backups tools/sim/clocks tools/sim/consensus tools/sim/copies tools/sim/deploys tools/sim/disks tools/sim/lanes tools/sim/moves tools/sim/outages tools/sim/outbox tools/sim/overload tools/sim/placement tools/sim/sheets tools/sim/stolen tools/sim/watches", "simulator tools client model node lane calls shared formats tokens policy sandbox guest contracts entries requests"},
	{"simulator", "tools/sim cmd/simulate", "model node lane calls shared formats tokens policy sandbox guest contracts entries requests"},
	{"process", "server server/store server/transport server/loop server/pki", "api node shared policy sandbox guest sockets crew contracts"},
	{"api", "api api/console outbound/endpoint", "client archives sockets crew contracts requests outward"},
	{"sockets", "eager hosts openfiles server/cgroup api/turnstile", ""},
	{"crew", "crew", ""},
	{"client", "client api/schema api/record", "tokens contracts"},
	{"archives", "archives", "formats contracts"},
	{"model", "tools/city tools/trace tools/history tools/check", "contracts"},
	{"build", "tools/project samples/internal/recipe samples/internal/generate", "sandbox guest contracts requests"},
	{"sandbox", "sandbox sandbox/wasm sandbox/quickjs", "crew contracts entries requests outward"},
	{"guest", "guest samples", "entries outward"},
	{"index", "node/index", "formats contracts entries"},
	{"formats", "node/state node/keyspace node/directory node/minted", "tokens contracts entries requests"},
	{"requests", "outbound", "tokens outward"},
	{"outward", "guest/entry/outward", ""},
	{"tokens", "session wire", "contracts"},
	{"policy", "node/placement", "contracts"},
	{"contracts", "call env function member service strictjson version node/mutant node/intake node/quota node/reuse", "entries"},
	{"entries", "guest/entry", ""},
	{"lane", "node/lane node/core node/paxos node/groups node/copies node/leftover node/invoke", "calls shared index formats tokens policy contracts requests outward"},
	{"calls", "node/route", "shared formats tokens contracts requests"}, // a lane's too, but the catalog makes calls
	{"shared", "node/shared node/frames node/liveness node/clustertime node/rollback node/turn node/mesh node/catalog node/locate", "calls formats tokens contracts requests"},
	{"node", "", "lane calls shared index formats tokens policy contracts"},
}

// The node must get the world from its Env, or the simulator could not replay it.
var worldly = []string{"os", "net", "syscall", "sync", "crypto/rand", "runtime"}

func layerOf(path string) layer {
	path = strings.TrimPrefix(path, "internal/")
	for ; path != "."; path = filepath.Dir(path) {
		for _, l := range layers {
			if slices.Contains(strings.Fields(l.packages), path) {
				return l
			}
		}
	}
	return layers[len(layers)-1]
}

func TestImportsGoOneWay(t *testing.T) {
	root := localtest.Root()
	err := filepath.WalkDir(root, func(dir string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || dir == root {
			return err
		}
		if name := entry.Name(); name[0] == '.' || slices.Contains([]string{"experiments", "testdata", "node_modules"}, name) {
			return filepath.SkipDir
		}
		pkg, _ := build.ImportDir(dir, 0) // a folder without Go files has no imports
		path := strings.TrimPrefix(dir, root+"/")
		from := layerOf(path)
		for _, imported := range pkg.Imports {
			if own, ok := strings.CutPrefix(imported, "tagalong/"); ok {
				if to := layerOf(own); to != from && !slices.Contains(strings.Fields(from.uses), to.name) {
					t.Errorf("%s, of the %s layer, imports %s, of the %s layer", path, from.name, own, to.name)
				}
			} else if slices.Contains([]string{"node", "lane", "calls", "shared", "index", "formats", "requests", "tokens", "policy"}, from.name) && (slices.Contains(worldly, imported) || slices.Contains(worldly, filepath.Dir(imported))) {
				t.Errorf("%s must be deterministic, but imports %s", path, imported)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

// A lane gets the shared parts only as views, which hide them. So it is enough that it can neither name nor make one.
func TestALaneSeesOnlyViews(t *testing.T) {
	part := regexp.MustCompile(`node/mesh"|\b(frames\.(Links|Peers|New)|liveness\.(Detector|New)|clustertime\.(Keeper|New)|rollback\.(Guard|New)|turn\.(Turns|New)|catalog\.(Catalog|Open)|locate\.(Locator|New))\b`)
	root := os.DirFS(localtest.Root())
	err := fs.WalkDir(root, "internal/node", func(path string, _ fs.DirEntry, err error) error {
		if layer := layerOf(path).name; (layer == "lane" || layer == "calls") && !strings.HasSuffix(path, "_test.go") {
			if source, _ := fs.ReadFile(root, path); part.Match(source) {
				t.Errorf("%s is part of a lane, and names %s", path, part.Find(source))
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

// Operators' work sees the lanes only through admin.Lanes, so that they can change without it.
func TestOperatorsWorkNamesNoLane(t *testing.T) {
	pkg, err := build.ImportDir(filepath.Join(localtest.Root(), "internal/node/admin"), 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, hidden := range []string{"lane", "groups", "copies", "shared"} {
		if slices.Contains(pkg.Imports, "tagalong/internal/node/"+hidden) {
			t.Errorf("admin imports %s", hidden)
		}
	}
}

// A game's program links the client, and should not change when the node does.
func TestTheClientImportsNothingOfTheNode(t *testing.T) {
	listed, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "tagalong/client").Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range strings.Fields(string(listed)) {
		if strings.HasPrefix(path, "tagalong/internal/node") {
			t.Errorf("the client depends on %s", path)
		}
	}
}

// What follows from a write, such as its letters leaving, is seen to in one place.
func TestAnOwnerWritesByOnePath(t *testing.T) {
	var writers []string
	node := os.DirFS(filepath.Join(localtest.Root(), "internal/node"))
	err := fs.WalkDir(node, "groups", func(path string, _ fs.DirEntry, err error) error {
		if source, _ := fs.ReadFile(node, path); strings.Contains(string(source), ".Write(") {
			writers = append(writers, path)
		}
		return err
	})
	if err != nil || !slices.Equal(writers, []string{"groups/commit.go"}) {
		t.Errorf("these write to a replica: %v (%v)", writers, err)
	}
}
