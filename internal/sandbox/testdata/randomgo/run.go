// Command randomgo runs generated cases, as a guest or natively. A test adds cases.go.
package main

import (
	"encoding/binary"
	"fmt"
	"math"
)

type words = [32]uint64

var (
	cases []func(in *words)
	trace []byte
)

// run gives what a case has noted, and why it panicked.
func run(argument []byte) (result []byte) {
	var in words
	n, _ := binary.Decode(argument, binary.LittleEndian, &in)
	trace = nil
	defer func() { result = fmt.Append(trace, recover()) }()
	cases[binary.LittleEndian.Uint32(argument[n:])](&in)
	return nil
}

type integer interface {
	int | int8 | int16 | int32 | int64 | uint | uint8 | uint16 | uint32 | uint64
}

func note[T integer](x T) { trace = binary.LittleEndian.AppendUint64(trace, uint64(x)) }

// settled has no NaN, whose bits may differ between processors.
func settled[T float32 | float64](x T) float64 {
	if x != x {
		return 1
	}
	return float64(x)
}

// within fits every integer, since a conversion of a float that doesn't fit may differ too.
func within[T float32 | float64](x T) float64 { return min(math.Abs(settled(x)), 127) }

// same makes a constant a variable, so that no expression is refused for overflow.
func same[T any](x T) T { return x }

//go:noinline
func second[T any](_, y T) T { return y }

func choose[T any](first bool, x, y T) T {
	if first {
		return x
	}
	return y
}
