package wasm

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/tetratelabs/wazero"
)

// dispatched makes a function in Go's style, or nearly so, that gives a hash of the path that it took.
func dispatched(choices []byte) *Module {
	const next, other, path, steps, blocks = 0, 1, 2, 3, 6
	const i32Mul, i32And Op = 0x6c, 0x71
	choose := func(n uint32) (choice uint32) {
		if len(choices) > 0 {
			choice, choices = uint32(choices[0])%n, choices[1:]
		}
		return choice
	}
	code := Code{}.Begin(Block, Void).Begin(Loop, Void)
	mark := func() {
		code = code.Op(LocalGet, path).I32(31).Op(i32Mul).I32(int32(len(code))).Op(I32Add).Op(LocalSet, path)
	}
	for range blocks {
		if choose(30) == 1 { // work that no jump may skip
			mark()
		}
		code = code.Begin(Block, Void)
	}
	code = code.Op(LocalGet, next).Op(BrTable, blocks)
	for range blocks + 1 {
		if label := choose(blocks + 1); label < blocks {
			code = appendU32(code, label)
		} else {
			code = appendU32(code, blocks+1) // out of the loop
		}
	}
	for loop := uint32(blocks); loop > 0; {
		loop--
		code = code.Op(End).Op(LocalGet, steps).I32(1).Op(I32Add).Op(LocalTee, steps).I32(64).Op(i32And).Op(BrIf, loop+1)
		mark()
		for range choose(3) {
			code = code.Op(LocalGet, path).I32(int32(choose(8))).Op(i32And).Begin(If, Void).
				I32(int32(choose(blocks+3))-1).Op(LocalSet, []uint32{next, next, next, other}[choose(4)]).Op(Br, loop+1).Op(End)
		}
	}
	return &Module{
		Types: []Type{Signature("i", "i")}, Pages: 1, Exports: []Export{{Name: "main"}},
		Functions: []Function{{Locals: []Locals{{3, I32}}, Body: code.Op(End).Op(End).Op(LocalGet, path).Op(End)}},
	}
}

func FuzzShortenJumps(f *testing.F) {
	random := rand.NewChaCha8([32]byte{2})
	for range 500 {
		choices := make([]byte, 64)
		_, _ = random.Read(choices)
		f.Add(choices)
	}
	f.Fuzz(func(t *testing.T, choices []byte) {
		ctx, m := t.Context(), dispatched(choices)
		runtime := wazero.NewRuntimeWithConfig(ctx, wazero.NewRuntimeConfigInterpreter())
		defer func() { _ = runtime.Close(ctx) }()
		paths := func() (from [8]uint64) {
			module, err := runtime.Instantiate(ctx, m.Encode())
			if err != nil {
				t.Fatal(err)
			}
			for start := range from {
				results, err := module.ExportedFunction("main").Call(ctx, uint64(start))
				if err != nil {
					t.Fatal(err)
				}
				from[start] = results[0]
			}
			return from
		}
		want := paths()
		if m.ShortenJumps(); paths() != want {
			t.Fatalf("the paths were %x, and are now %x", want, paths())
		}
	})
}

func TestJumpsForwardsNeedNoLoop(t *testing.T) {
	opening := func(outer Op) Code {
		return Code{}.Begin(outer, Void).Begin(Block, Void).Begin(Block, Void).Op(LocalGet, 0)
	}
	table := func(jumpTo uint32) Code {
		return Code{}.Op(BrTable, 2, 0, 1, 1).Op(End).I32(1).Op(LocalSet, 0).Op(Br, jumpTo).Op(End).Op(End).Op(End)
	}
	m := Module{Functions: []Function{{Body: append(opening(Loop), table(1)...)}}}
	m.ShortenJumps()
	if want := append(opening(Block).Op(I32Eqz).Op(BrIf, 0).Op(LocalGet, 0), table(0)...); !bytes.Equal(m.Functions[0].Body, want) {
		t.Fatalf("got %x, want %x", m.Functions[0].Body, want)
	}
}
