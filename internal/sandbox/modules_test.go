package sandbox

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"tagalong/internal/function"
	"tagalong/internal/sandbox/wasm"
)

// deploy makes each module the present version of a function, and waits until all have been loaded.
func (r *rig) deploy(modules ...[]byte) (calls []*function.Invocation) {
	var all []function.Deployment
	for i, module := range modules {
		d := function.Deployment{Name: fmt.Sprint("f", i), Code: function.Code{Module: hashOf(module), Export: "f"}}
		d.Manifest.Methods = map[string]function.Method{"m": {}}
		r.uploads.Store(d.Code.Module, module)
		inv := &function.Invocation{Code: d.Code, Method: "m", State: &r.state}
		inv.Group.Function = d.Name
		all, calls = append(all, d), append(calls, inv)
	}
	r.SetDeployed(all)
	r.until(func() bool { return r.Usage().Loading == 0 })
	return calls
}

func numberedFrom(first, count int) (modules [][]byte) {
	for n := range count {
		modules = append(modules, numbered(first+n))
	}
	return modules
}

func TestModulesThatDifferOnlyInDataShareTheirCode(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{CacheDir: t.TempDir()})
	calls := r.deploy(numbered(10), numbered(11), numbered(100))
	var files []os.FileInfo
	for i, want := range []string{"10", "11", "100"} {
		r.want(calls[i], want)
		file, _ := os.Stat(filepath.Join(cache(r.cfg.CacheDir).dir(calls[i].Code.Module), nativeDir, codeFile))
		files = append(files, file)
	}
	if len(r.shelf.engines) != 2 || !os.SameFile(files[0], files[1]) || os.SameFile(files[0], files[2]) {
		t.Fatalf("there are %d engines; want one, and one file, for the first two modules alone", len(r.shelf.engines))
	}
	r.want(r.deploy(numbered(11))[0], "11")
	if r.background.Wait(); len(r.modules) != 1 || len(r.shelf.engines) != 1 {
		t.Fatalf("%d modules and %d engines outlived their versions", len(r.modules), len(r.shelf.engines))
	}
}

func TestADeployedModuleThatWasPutOutStillTakesCalls(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{ModuleBytes: 1, CacheDir: t.TempDir()})
	calls := r.deploy(numberedFrom(100, maxIdleImages+6)...)
	r.uploads.Clear() // so the cache must have kept all
	for round := range 2 {
		for i, inv := range calls {
			if !r.Loaded(inv.Code.Module) {
				t.Fatalf("round %d: the node would have module %d wait", round, i)
			}
			r.want(inv, fmt.Sprint(100+i))
		}
	}
	if _, open, _ := r.census(); open != minOpen {
		t.Errorf("%d modules are open", open)
	}
	for _, f := range r.Usage().Functions {
		if f.Reloads == 0 || len(f.Methods) != 1 || f.Methods[0].Runs != 2 || f.Methods[0].Fuel == 0 || f.Methods[0].CPU == 0 {
			t.Fatalf("the usage is %+v", f)
		}
	}
	r.deploy(numbered(1))
	r.deploy(numbered(2))
	if images, _ := filepath.Glob(cache(r.cfg.CacheDir).dir("*")); len(images) > maxIdleImages+2 {
		t.Errorf("%d images outlived their versions", len(images))
	}
}

func TestCodeForAnotherEngineIsCompiledAgain(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	module, err := Validate(t.Context(), dir, numbered(5))
	if err != nil {
		t.Fatal(err)
	}
	// Another engine or processor names its outline otherwise, and makes other code.
	native := filepath.Join(cache(dir).dir(module.Hash), nativeDir)
	outlines, _ := filepath.Glob(filepath.Join(native, outlineDir, "*", "*"))
	code := filepath.Join(native, codeFile)
	for _, err := range []error{
		os.Rename(outlines[0], outlines[0]+"0"), os.Remove(code), os.WriteFile(code, make([]byte, 4096), 0o600),
		os.Remove(filepath.Join(native, sumsFile)), seal(native),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	r := newRig(t, Config{CacheDir: dir})
	r.want(r.invocation(r.load(numbered(5)), "f.m", ""), "5")
}

func TestTheModuleThatIsAskedForIsBuiltFirst(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{CacheDir: t.TempDir()})
	r.builds.free = 1
	r.builds.enter(new(module))
	var order []int
	for n := range 4 {
		module := handmade(wasm.Code{}.I32(int32(n)).Op(wasm.Drop), nil)
		r.uploads.Store(hashOf(module), module)
		r.Load(hashOf(module), func(error) { order = append(order, n) })
		for range n {
			r.Loaded(hashOf(module))
		}
	}
	for waiting := 0; waiting < 4; runtime.Gosched() {
		r.builds.mu.Lock()
		waiting = len(r.builds.waiting)
		r.builds.mu.Unlock()
	}
	r.builds.leave()
	if r.until(func() bool { return len(order) == 4 }); slices.Index(order, 3) > slices.Index(order, 0) {
		t.Fatalf("the modules were loaded in the order %v", order)
	}
}

func TestOnlyTheVersionsThatMayRunAreLoaded(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{CacheDir: t.TempDir()})
	var versions []function.Deployment
	for n, module := range numberedFrom(10, 9) {
		d := function.Deployment{Name: "f", Code: function.Code{Module: hashOf(module), Export: "f"}}
		if n != 7 {
			d.Manifest.Methods = map[string]function.Method{function.MigrateMethod: {Write: true}}
		}
		r.uploads.Store(d.Code.Module, module)
		versions = append(versions, d)
	}
	r.SetDeployed(versions)
	r.until(func() bool { return r.Usage().Loading == 0 })
	var loaded []int
	for n, d := range versions {
		if r.Loaded(d.Code.Module) {
			loaded = append(loaded, n)
		}
	}
	if want := []int{4, 5, 7, 8}; !slices.Equal(loaded, want) {
		t.Fatalf("versions %v are loaded, want %v", loaded, want)
	}
	r.want(r.invocation(r.load(numbered(10)), "f.m", ""), "10")
}

func TestLoadsDoNotOutrunTheRoomThatIsMadeForThem(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{ModuleBytes: 1, Workers: 4, CacheDir: t.TempDir()})
	var modules [][]byte
	for n := range 12 { // each has its own code, and so its own engine
		modules = append(modules, handmade(wasm.Code{}.I32(int32(n)).Op(wasm.Drop), nil))
	}
	calls, left, most := r.deploy(modules...), 0, 0
	r.background.Wait()
	for _, inv := range calls {
		left++
		r.Load(inv.Code.Module, func(error) {
			time.Sleep(10 * time.Millisecond) // a slow turn, which other loads could use
			r.shelf.mu.Lock()
			defer r.shelf.mu.Unlock()
			left, most = left-1, max(most, len(r.shelf.engines))
		})
	}
	if r.until(func() bool { return left == 0 }); most > minOpen+1 {
		t.Errorf("%d modules were in memory at once", most)
	}
}

func TestAnOldVersionThatTheCacheHasTakesCallsAtOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{CacheDir: t.TempDir()})
	var versions []function.Deployment
	for _, module := range numberedFrom(10, 2) {
		r.uploads.Store(hashOf(module), module)
		versions = append(versions, function.Deployment{Name: "f", Code: function.Code{Module: hashOf(module), Export: "f"}})
		r.SetDeployed(versions)
		r.until(func() bool { return r.Usage().Loading == 0 })
	}
	r.uploads.Clear()
	old := versions[0].Code.Module
	if r.modules[old] != nil || !r.Loaded(old) {
		t.Fatal("the old version is still open, or its calls would have to wait")
	}
	r.want(&function.Invocation{Code: versions[0].Code, Method: "m", State: &r.state}, "10")
}
