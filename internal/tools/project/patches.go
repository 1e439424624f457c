package project

import (
	"bytes"
	_ "embed" // for the runtime's files
	"fmt"
	"io/fs"
	"path"
	"slices"

	"tagalong/internal/sandbox/hostjson"
)

// A patch adds files to a package of Go's standard library.
type patch struct {
	folder   string
	releases []string // with which it is tested. Any other keeps its library as it is, which is only slower
	added    map[string][]byte
	hooks    []hook
}

// A hook makes way for an added function, and keeps the file's line numbers.
type hook struct{ file, old, new string }

func after(file, anchor, code string) hook { return hook{file, anchor, anchor + " " + code + ";"} }

var (
	//go:embed runtime/collector.go
	collectorSource []byte
	//go:embed runtime/bump.go
	bumpSource []byte
)

func patches() []patch {
	all := []string{"go1.24", "go1.25", "go1.26"}
	return []patch{
		{"encoding/json", all, hostjson.GuestFiles(), []hook{
			{"decode.go", "\nfunc Unmarshal(", "\nfunc unmarshalInGuest("},
			{"encode.go", "\nfunc Marshal(", "\nfunc marshalInGuest("},
			{"indent.go", "\nfunc appendCompact(", "\nfunc compactInGuest("},
			{"stream.go", "dec.d.unmarshal(v)", "dec.d.unmarshalNext(v)"},
			{"stream.go", "e.marshal(v, ", "e.marshalNext(v, "},
		}},
		{"runtime", all, map[string][]byte{"collector.go": collectorSource}, nil},
		// Go 1.24 has no weak pointers to what is outside its heap.
		{"runtime", all[1:], map[string][]byte{"bump.go": bumpSource}, []hook{
			after("mgc.go", "\nfunc GC() {", "defer openBump()"),
			after("malloc.go", "\nfunc mallocgc(size uintptr, typ *_type, needzero bool) unsafe.Pointer {", "if mayBump(size) { return bumpAlloc(size, typ) }"),
			after("mbitmap.go", "\nfunc findObject(p, refBase, refOff uintptr) (base uintptr, s *mspan, objIndex uintptr) {", "if inBumpSpace(p) && gcphase == _GCmark { markBumped(p) }"),
			after("mheap.go", "\nfunc getOrAddWeakHandle(p unsafe.Pointer) *atomic.Uintptr {", "keepBumped(p)"),
			{"mgcpacer.go", ".Store(gcPercentHeapGoal)", ".Store(max(gcPercentHeapGoal, c.spacedGoal()))"},
		}},
	}
}

// patchLibrary gives the files that differ from a release's own.
func patchLibrary(library fs.FS, release string) (scaffold, error) {
	files := scaffold{}
	for _, p := range patches() {
		if !slices.Contains(p.releases, release) {
			continue
		}
		for name, text := range p.added {
			files[path.Join(p.folder, "tagalong_"+name)] = bytes.TrimPrefix(text, []byte("//go:build ignore"))
		}
		for _, h := range p.hooks {
			name := path.Join(p.folder, h.file)
			if files[name] == nil {
				files[name], _ = fs.ReadFile(library, name)
			}
			if bytes.Count(files[name], []byte(h.old)) != 1 {
				return nil, fmt.Errorf("%s of Go's library doesn't hold %q once", name, h.old)
			}
			files[name] = bytes.Replace(files[name], []byte(h.old), []byte(h.new), 1)
		}
	}
	return files, nil
}
