package sandbox

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/sandbox/errata"
	"tagalong/internal/sandbox/memory"
	"tagalong/internal/sandbox/meter"
	"tagalong/internal/sandbox/wasm"
)

const startExport = "$start"

// buildImage writes a module's image into dir. A module can stall the compiler, so only a child process calls it.
func buildImage(binary []byte, dir string) error {
	module, start, err := prepare(binary)
	if err != nil {
		return err
	}
	m := meta{Native: hashOf(module.Encode()), TableSize: int(module.TableSize), Types: len(module.Types), TypeParts: module.TypeParts(), Needs: module.Needs()}
	engine, err := provideNative(module, m.Native, dir)
	if err != nil {
		return err
	}
	defer engine.close()
	in, err := engine.instantiate(&memory.Snapshot{})
	if err != nil {
		return err
	}
	defer in.close()
	in.growTo(start.size)
	for _, segment := range start.data {
		copy(in.memory.Bytes()[segment.Offset:], segment.Bytes)
	}
	var manifests []byte
	for _, name := range []string{startExport, initializeExport, manifestExport} {
		if in.enter(name) {
			// Fixed inputs give every machine the same snapshot.
			done := in.execute(run{inv: &function.Invocation{Method: name, Now: time.Unix(0, 0), State: noState{}}, ticks: in.ticks, starts: true})
			if done.Err != nil {
				return fmt.Errorf("%s failed: %s", name, cmp.Or(done.Err.Trace, done.Err.Detail))
			}
			manifests = done.Result
		}
	}
	m.Ticks = in.ticks
	if m.Functions, err = parseManifests(manifests); err != nil {
		return err
	}
	for _, global := range in.globals {
		m.Globals = append(m.Globals, global.Get())
	}
	text, err := json.Marshal(m)
	return errors.Join(err, save(dir, metaFile, text), save(dir, snapshotFile, in.memory.Bytes()), seal(dir))
}

// startingMemory is a module's memory before any of its code has run.
type startingMemory struct {
	size int
	data []wasm.Data
}

// prepare takes out of a module all that would run or write when it is instantiated: the snapshot replaces that.
// What is left is the same for modules that differ only in their data, as all scripts do.
func prepare(binary []byte) (_ *wasm.Module, start startingMemory, err error) {
	m, err := wasm.Decode(binary)
	if err != nil {
		return nil, start, err
	}
	if int(m.Pages)*wasm.PageBytes > maxMemoryBytes {
		return nil, start, fmt.Errorf("it starts with more than the limit of %d MiB of memory", maxMemoryBytes>>20)
	}
	for _, each := range m.Imports {
		if each.Module != abiModule && each.Module != wasiModule {
			return nil, start, fmt.Errorf("it imports %.100q from %.100q, and this platform offers %s and %s", each.Name, each.Module, abiModule, wasiModule)
		}
	}
	exports := []wasm.Export{{Name: "memory", Kind: wasm.MemoryExport}}
	for _, name := range []string{initializeExport, manifestExport, callExport} {
		if index, ok := m.Exported(name); ok {
			exports = append(exports, wasm.Export{Name: name, Index: index})
		} else if name != initializeExport {
			return nil, start, fmt.Errorf("it doesn't export %s", name)
		}
	}
	if m.Start != nil {
		exports = append(exports, wasm.Export{Name: startExport, Index: *m.Start})
	}
	for _, export := range exports[1:] {
		if index := int(export.Index) - len(m.Imports); index < 0 || !m.Types[m.Functions[index].Type].Empty() {
			return nil, start, fmt.Errorf("%s must be a function of its own with no parameters and no results", export.Name)
		}
	}
	start = startingMemory{int(m.Pages) * wasm.PageBytes, m.Data}
	m.Exports, m.Start, m.Data, m.Pages = exports, nil, nil, 0
	return m, start, nil
}

// instrument makes a module safe to run.
func instrument(m *wasm.Module) []byte {
	m.ShortenJumps()
	m.SimplifyComparisons()
	meter.Instrument(m)
	errata.Avoid(m, errata.Here()) // last, so that it costs no fuel and nothing undoes it
	return m.Encode()
}

func parseManifests(text []byte) (functions map[string]function.Manifest, err error) {
	const maxManifestBytes = 256 << 10
	if len(text) > maxManifestBytes {
		return nil, fmt.Errorf("its manifest is longer than %d KiB", maxManifestBytes>>10)
	}
	if err := json.Unmarshal(text, &functions); err != nil {
		return nil, fmt.Errorf("its manifest is malformed: %w", err)
	}
	if len(functions) == 0 {
		return nil, errors.New("it declares no function")
	}
	for name, manifest := range functions {
		if err := checkManifest(manifest); err != nil {
			return nil, fmt.Errorf("function %.100q: %w", name, err)
		}
	}
	return functions, nil
}

var readerName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,63}$`)

func checkFeedReaders(m function.Manifest) error {
	const most = 8
	if m.FeedReaders != nil && (!m.Feed || len(m.FeedReaders) == 0 || len(m.FeedReaders) > most) {
		return fmt.Errorf("a complete feed must name 1 to %d readers", most)
	}
	for i, name := range m.FeedReaders {
		if !readerName.MatchString(name) {
			return fmt.Errorf(`%.100q can't name a feed's reader: use up to 64 letters, digits, "-" and "_"`, name)
		}
		if slices.Contains(m.FeedReaders[:i], name) {
			return fmt.Errorf("it names the feed's reader %q twice", name)
		}
	}
	return nil
}

func checkAttendance(m function.Manifest) error {
	a := m.Attendance
	switch watched, has := m.Methods[a.Watch]; {
	case a == function.Attendance{}:
	case !has || watched.Write || watched.Access == function.NoPlayers:
		return fmt.Errorf("it keeps attendance by %.100q, which must be one of its reads that players may call", a.Watch)
	case a.Grace != 0 && (a.Grace < function.MinGrace || a.Grace > function.MaxGrace):
		return fmt.Errorf("the grace of its attendance must be from %v to an hour", function.MinGrace)
	case !m.Methods[function.JoinedMethod].Write || !m.Methods[function.LeftMethod].Write:
		return fmt.Errorf("it keeps attendance, and lacks the write %q or %q", function.JoinedMethod, function.LeftMethod)
	}
	return nil
}

func checkManifest(m function.Manifest) error {
	const maxLifespan = 3650 * 24 * time.Hour
	switch {
	case m.Level < call.Strict:
		return errors.New("it declares no consistency")
	case m.Bound != 0 && (m.Bound < call.MinBound || m.Bound > call.MaxBound):
		return fmt.Errorf("its bound must be from %v to %v", call.MinBound, call.MaxBound)
	case m.Deadline != 0 && (m.Deadline < call.MinDeadline || m.Deadline > call.MaxDeadline):
		return fmt.Errorf("its deadline must be from %v to %v", call.MinDeadline, call.MaxDeadline)
	case m.Lifespan != 0 && (m.Lifespan < time.Second || m.Lifespan > maxLifespan):
		return errors.New("its life span must be from a second to 3,650 days")
	case len(m.LocalKeys) > call.MaxNameBytes:
		return fmt.Errorf("the prefix of its local keys may have %d bytes at most", call.MaxNameBytes)
	case len(m.Methods) == 0:
		return errors.New("it has no methods")
	}
	if err := cmp.Or(checkFeedReaders(m), checkAttendance(m)); err != nil {
		return err
	}
	attended := m.Attendance.Declared()
	steps := map[string]bool{function.MigrateMethod: len(m.Migrations) == 0, function.JoinedMethod: attended, function.LeftMethod: attended}
	for _, name := range m.Migrations {
		method := function.MigrationMethod(name)
		switch _, declared := m.Methods[method]; {
		case name == "" || !validName(method) || strings.Contains(name, "/"):
			return fmt.Errorf(`%.100q can't name a migration: use 1 to %d bytes, with no "/"`, name, call.MaxNameBytes-1)
		case steps[method]:
			return fmt.Errorf("it lists the migration %q twice", name)
		case !declared:
			return fmt.Errorf("the migration %q has no method %q", name, method)
		}
		steps[method] = true
	}
	for name, method := range m.Methods {
		step := steps[name] && method == function.Method{Write: true}
		if !validName(name) || strings.Contains(name, "/") || strings.HasPrefix(name, "$") && !step {
			return fmt.Errorf(`%.100q can't name a method: use 1 to %d bytes, with no "/" and no leading "$"`, name, call.MaxNameBytes)
		}
		if method.Access > function.AnyPlayer {
			return fmt.Errorf("method %q has the unknown access %d", name, method.Access)
		}
	}
	return nil
}

// noState is what a guest sees while it initializes.
type noState struct{}

func (noState) Get(string) ([]byte, bool)                         { return nil, false }
func (noState) Scan(string, string, func(key, value []byte) bool) {}
