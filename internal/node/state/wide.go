package state

import (
	"math"
	"math/big"

	"tagalong/internal/wire"
)

// wide is the integer n + carry × 2^64. No site can refuse concurrent adds that together pass 64 bits, so their sum is kept whole.
type wide struct{ n, carry int64 }

func (a *wide) Code(c *wire.Coder) {
	wire.Int(c, &a.n)
	wire.Int(c, &a.carry)
}

func (a wide) plus(b wide) wide {
	sum := wide{a.n + b.n, a.carry + b.carry}
	if b.n > 0 && sum.n < a.n {
		sum.carry++
	} else if b.n < 0 && sum.n > a.n {
		sum.carry--
	}
	return sum
}

func (a wide) minus(b wide) wide { return a.plus(wide{^b.n, -b.carry}).plus(wide{n: 1}) }

// clamped is the nearest 64-bit integer.
func (a wide) clamped() int64 {
	switch {
	case a.carry > 0:
		return math.MaxInt64
	case a.carry < 0:
		return math.MinInt64
	}
	return a.n
}

func (a wide) decimal() []byte {
	whole := new(big.Int).Lsh(big.NewInt(a.carry), 64)
	return whole.Add(whole, big.NewInt(a.n)).Append(nil, 10)
}
