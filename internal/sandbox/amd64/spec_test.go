package amd64

import (
	"encoding/binary"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tagalong/internal/sandbox/wasm"
)

// A command is a step of one of the specification's test scripts.
type command struct {
	Type, Filename, Text string
	Line                 int
	Action               struct {
		Type, Field, Module string
		Args                []literal
	}
	Expected []literal
}

type literal struct {
	Type  string
	Value any
}

func (l literal) bits() uint64 {
	bits, _ := strconv.ParseUint(l.Value.(string), 10, 64)
	return bits
}

func (l literal) matches(bits uint64) bool {
	quietNaN, sign := uint64(0x7ff8<<48), uint64(1<<63)
	if strings.HasSuffix(l.Type, "32") {
		bits, quietNaN, sign = uint64(uint32(bits)), 0x7fc0<<16, 1<<31
	}
	switch l.Value {
	case "nan:canonical":
		return bits&^sign == quietNaN
	case "nan:arithmetic":
		return bits&quietNaN == quietNaN
	}
	return bits == l.bits()
}

// The scripts come with wazero's source. Modules that use what the sandbox doesn't allow are passed over.
func TestTheSpecificationsScripts(t *testing.T) {
	dir, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/tetratelabs/wazero").Output()
	if err != nil || !Available() {
		t.Skip("no scripts, or no machine for them:", err)
	}
	scripts, _ := filepath.Glob(strings.TrimSpace(string(dir)) + "/internal/integration_test/spectest/v2/testdata/*.json")
	checked := map[string]int{}
	for _, path := range scripts {
		name := strings.TrimSuffix(filepath.Base(path), ".json")
		if several := []string{"linking", "imports", "elem"}; !strings.HasPrefix(name, "simd") && !slices.Contains(several, name) {
			t.Run(name, func(t *testing.T) { runScript(t, path, checked) })
		}
	}
	if t.Log(checked); checked["assert_return"] < 18_000 || checked["assert_trap"] < 400 || checked["assert_invalid"] < 1000 {
		t.Error("too few were run")
	}
}

func runScript(t *testing.T, path string, checked map[string]int) {
	var script struct{ Commands []command }
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &script) != nil {
		t.Fatal("can't read the script:", err)
	}
	var g *guest
	for _, c := range script.Commands {
		switch c.Type {
		case "module":
			g = nil
			if m, limit, err := readModule(filepath.Join(filepath.Dir(path), c.Filename)); err == nil {
				if g, err = start(t, m, limit); err != nil {
					t.Fatalf("line %d: %v", c.Line, err)
				}
				if m.Start != nil {
					m.Exports = append(m.Exports, wasm.Export{Name: "$start", Index: *m.Start})
					g, _ = start(t, m, limit)
					_ = g.Call(g.program.Functions["$start"], nil)
				}
			}
		case "assert_invalid":
			if c.Text != "type mismatch" && c.Text != "global is immutable" && !strings.HasPrefix(c.Text, "alignment") {
				continue
			}
			if m, _, err := readModule(filepath.Join(filepath.Dir(path), c.Filename)); err == nil {
				if _, _, err := Compile(m); err == nil {
					t.Errorf("line %d: compiled despite: %s", c.Line, c.Text)
				}
			}
			checked[c.Type]++
		case "action", "assert_return", "assert_trap", "assert_exhaustion":
			if g != nil && c.Action.Type == "invoke" && c.Action.Module == "" {
				c.check(t, g)
				checked[c.Type]++
			}
		}
	}
}

func (c command) check(t *testing.T, g *guest) {
	args := make([]uint64, max(len(c.Action.Args), len(c.Expected)))
	for i, arg := range c.Action.Args {
		args[i] = arg.bits()
	}
	err := g.Call(g.program.Functions[c.Action.Field], args)
	if c.Text != "" {
		words := strings.NewReplacer("undefined element", "invalid table", "uninitialized element", "indirect call", "call stack exhausted", "stack overflow")
		if err == nil || !strings.Contains(err.Error(), words.Replace(c.Text)) {
			t.Errorf("line %d: got %v, want %s", c.Line, err, c.Text)
		}
		return
	}
	for i, want := range c.Expected {
		if err != nil || c.Type == "assert_return" && !want.matches(args[i]) {
			t.Errorf("line %d: %s%v gave %d, %v, want %v", c.Line, c.Action.Field, c.Action.Args, args[i], err, want)
		}
	}
}

// readModule gives a memory to a module that has none, and finds the memory's maximum, which Decode ignores.
func readModule(path string) (_ *wasm.Module, limit int, _ error) {
	const headerBytes, memorySection = 8, 5
	module, err := os.ReadFile(path)
	if err != nil {
		return nil, 0, err
	}
	var memory []byte
	for rest := module[headerBytes:]; len(rest) > 0; {
		size, n := binary.Uvarint(rest[1:])
		if rest[0] == memorySection {
			memory = rest[1+n:]
		}
		rest = rest[1+n+int(size):]
	}
	if limit = 1 << 30; memory == nil {
		module = append(module, memorySection, 3, 1, 0, 0)
	} else if memory[0] == 1 && memory[1] == 1 {
		_, n := binary.Uvarint(memory[2:])
		pages, _ := binary.Uvarint(memory[2+n:])
		limit = int(pages) * wasm.PageBytes
	}
	m, err := wasm.Decode(module)
	return m, limit, err
}
