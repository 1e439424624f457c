package sandbox

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"tagalong/guest/entry"
	"tagalong/internal/sandbox/wasm"
)

func TestAScanGoesOnFromTheLongestKey(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	// The module scans from its argument, and gives the size of the page.
	const at = 1024
	var none wasm.Code
	body := none.I32(2).Op(wasm.Call, inputImport).Op(wasm.GlobalSet, 0).I32(at).Op(wasm.Call, takeImport).
		I32(0).I32(0).I32(0).I32(at).Op(wasm.GlobalGet, 0).I32(9).Op(wasm.Call, randomImport).Op(wasm.I32Store, 0, 0).
		I32(0).I32(4).Op(wasm.Call, resultImport)
	hash := r.load(handmade(body, nil, pages(32), func(m *wasm.Module) {
		m.Imports[randomImport].Name, m.Imports[randomImport].Type = "scan", m.TypeIndex(wasm.Signature("iiiii", "i"))
	}))
	longest := strings.Repeat("a", maxKeyBytes)
	r.state.values[longest], r.state.values["b"] = entry.Entry{Bytes: []byte("1")}, entry.Entry{Bytes: []byte("2")}
	r.want(r.invocation(hash, "f.m", longest+"\x00"), string(binary.LittleEndian.AppendUint32(nil, 1+8+2)))
}

func TestAModuleWithTooManyTypesIsRefused(t *testing.T) {
	t.Parallel()
	for params, count := range map[int]int{0: 20_000, 128: 1000} {
		wantRefusal(t, "types", hostile{handmade(nil, nil, func(m *wasm.Module) {
			for range count {
				m.Types = append(m.Types, wasm.Signature(strings.Repeat("i", params), ""))
			}
		}), "function types"})
	}
}

func TestModulesWithLargeTablesArePutOut(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{ModuleBytes: 32 << 20, CacheDir: t.TempDir()})
	var modules [][]byte
	for i := range 16 {
		modules = append(modules, handmade(nil, nil, func(m *wasm.Module) { m.TableSize = 200_000 - uint32(i) }))
	}
	for _, inv := range r.deploy(modules...) {
		r.want(inv, "")
	}
	if _, open, _ := r.census(); open > 8 {
		t.Errorf("%d modules of 10 MiB are open", open)
	}
}

func TestASliceOfHostWorkCountsInFull(t *testing.T) {
	const work = 20 * maxSliceTime
	r := run{shift: &shift{until: time.Duration(1 << 62)}}
	r.cpu.start()
	defer r.cpu.stop()
	r.checkpoint(0)
	for began := threadTime(); threadTime()-began < work; {
	}
	if r.checkpoint(0); r.elapsed < work {
		t.Errorf("%v of work count as %v", work, r.elapsed)
	}
}

func TestWaitingForAProcessorIsNotTheGuestsWork(t *testing.T) {
	const waits = 1000
	r := run{shift: &shift{until: time.Duration(1 << 62)}}
	r.cpu.start()
	defer r.cpu.stop()
	time.Sleep(maxSliceTime)
	for range waits {
		r.sliceStart = 1 // as the process began
		r.checkpoint(0)
	}
	if used := r.cpu.read(); r.elapsed > used {
		t.Errorf("%v of work and %d waits count as %v", used, waits, r.elapsed)
	}
}

func TestAPauseOfTheMachineIsNotTheGuestsWork(t *testing.T) {
	r := run{shift: &shift{until: time.Duration(1 << 62)}}
	r.cpu.start()
	defer r.cpu.stop()
	r.cpu.used = 100 * slowdown * maxRunTime
	for range 20 {
		r.sliceStart = monotonic() - 2*maxSliceTime
		r.checkpoint(0)
	}
	if r.elapsed > 2*maxSliceWork {
		t.Errorf("one pause counts as %v", r.elapsed)
	}
}

func TestADeployedModuleWithTooManyTypesStillLoads(t *testing.T) {
	t.Parallel()
	r := newRig(t, Config{})
	hash := r.load(handmade(nil, nil, func(m *wasm.Module) { m.Types = append(m.Types, make([]wasm.Type, 11_000)...) }))
	r.want(r.invocation(hash, "f.m", ""), "")
}
