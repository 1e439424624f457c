package sandbox

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"tagalong/internal/function"
	"tagalong/internal/sandbox/wasm"
	"tagalong/samples"
)

// numbered makes a module that answers with its number.
func numbered(n int) []byte {
	text := fmt.Sprint(n)
	return handmade(wasm.Code{}.I32(1000).I32(int32(len(text))).Op(wasm.Call, resultImport), nil, func(m *wasm.Module) {
		m.Data = append(m.Data, wasm.Data{Offset: 1000, Bytes: []byte(text)})
	})
}

func TestNodesShareOneCache(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	var validations sync.WaitGroup
	for range 8 {
		validations.Go(func() {
			if _, err := Validate(t.Context(), dir, numbered(1)); err != nil {
				t.Error(err)
			}
		})
	}
	validations.Wait()
	r, hash := newRig(t, Config{CacheDir: dir}), hashOf(numbered(1))
	if err := r.tryLoad(hash); err != nil { // it has nothing to fetch
		t.Fatal(err)
	}
	r.want(r.invocation(hash, "f.m", ""), "1")
}

// The third release compiled some code wrongly, and its snapshots hold what that code computed.
func TestNothingOfTheThirdReleasesImagesIsUsed(t *testing.T) {
	t.Parallel()
	images, module, wrong := cache(t.TempDir()), numbered(7), numbered(1000)
	if _, err := Validate(t.Context(), string(images), wrong); err != nil {
		t.Fatal(err)
	}
	old := filepath.Join(string(images), "v10-"+hashOf(module))
	if err := os.Rename(images.dir(hashOf(wrong)), old); err != nil {
		t.Fatal(err)
	}
	m, _ := readMeta(old)
	code, _, _ := prepare(module)
	m.Native = hashOf(code.Encode())
	text, _ := json.Marshal(m)
	if err := errors.Join(os.Remove(filepath.Join(old, metaFile)), os.Remove(filepath.Join(old, sumsFile)), save(old, metaFile, text), seal(old)); err != nil {
		t.Fatal(err)
	}
	r := newRig(t, Config{CacheDir: string(images)})
	r.want(r.invocation(r.load(module), "f.m", ""), "7")
}

// The release of cluster version 5 left out of an image the declarations that it didn't know.
func TestNoManifestComesFromAnImageOfVersionFive(t *testing.T) {
	if isCurrentImage("v11-" + hashOf(numbered(1))) {
		t.Error("its images are still used")
	}
}

func TestADamagedImageIsRebuilt(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if _, err := Validate(t.Context(), dir, numbered(2)); err != nil {
		t.Fatal(err)
	}
	var files []string
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, _ error) error {
		if entry.Type().IsRegular() && !strings.HasPrefix(entry.Name(), "lock") {
			files = append(files, path)
		}
		return nil
	})
	if len(files) < 4 {
		t.Fatalf("the image holds only %q", files)
	}
	for _, file := range files {
		for _, damage := range []func([]byte) []byte{
			func(b []byte) []byte { return b[:len(b)/2] },
			func(b []byte) []byte { b[len(b)/2] ^= 1; return b },
			func(b []byte) []byte { return bytes.Replace(b, []byte(`"f"`), []byte(`"g"`), 1) },
		} {
			sound, _ := os.ReadFile(file)
			if err := errors.Join(os.Chmod(file, 0o600), os.WriteFile(file, damage(slices.Clone(sound)), 0o600)); err != nil {
				t.Fatal(err)
			}
			r := newRig(t, Config{CacheDir: dir})
			r.want(r.invocation(r.load(numbered(2)), "f.m", ""), "2")
			r.Close()
			if now, _ := os.ReadFile(file); !bytes.Equal(now, sound) {
				t.Errorf("%s was used though damaged", file)
			}
		}
	}
}

func TestChangingTheCacheDoesNotReachALoadedModule(t *testing.T) {
	t.Parallel()
	for _, change := range []func(path string, size int64) error{
		func(path string, size int64) error {
			return os.WriteFile(path, bytes.Repeat([]byte{0xcc}, int(size)), 0o600)
		},
		func(path string, _ int64) error { return os.Truncate(path, 0) },
	} {
		r := newRig(t, Config{CacheDir: t.TempDir()})
		inv := r.invocation(r.load(numbered(6)), "f.m", "")
		r.want(inv, "6")
		err := filepath.Walk(r.cfg.CacheDir, func(path string, info fs.FileInfo, err error) error {
			if err != nil || info.IsDir() {
				return err
			}
			return errors.Join(os.Chmod(path, 0o600), change(path, info.Size()))
		})
		if err != nil {
			t.Fatal(err)
		}
		r.want(inv, "6")
		r.unload(r.modules[inv.Code.Module])
		r.want(inv, "6")
	}
}

func TestLoadChecksWhatItFetches(t *testing.T) {
	t.Parallel()
	r, hash := newRig(t, Config{CacheDir: t.TempDir()}), hashOf(numbered(3))
	r.uploads.Store(hash, numbered(4))
	if err := r.tryLoad(hash); err == nil || !strings.Contains(err.Error(), "have the hash") || r.Loaded(hash) {
		t.Fatalf("loading the wrong bytes gave %v", err)
	}
	r.want(r.invocation(r.load(numbered(3)), "f.m", ""), "3")
}

func TestOldModulesAreUnloadedAndComeBack(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{ModuleBytes: 1 << 20})
	var calls []*function.Invocation
	for n := range minOpen + 6 {
		calls = append(calls, r.invocation(r.load(numbered(n)), "f.m", ""))
	}
	for n, inv := range calls {
		if r.want(inv, fmt.Sprint(n)); len(r.modules) > minOpen {
			t.Fatalf("%d modules are loaded", len(r.modules))
		}
	}
}

// BenchmarkLoad times what a node does at start, with the image in the cache.
func BenchmarkLoad(b *testing.B) {
	if _, err := Validate(b.Context(), sharedCache, samples.Module()); err != nil {
		b.Fatal(err)
	}
	b.ReportAllocs()
	for b.Loop() {
		r := newRig(b, Config{})
		if err := r.tryLoad(samples.Hash()); err != nil {
			b.Fatal(err)
		}
		r.Close()
	}
}
