//go:build !race

package sim

const racing = false

func beside(turn func()) (join func()) {
	turn()
	return func() {}
}
