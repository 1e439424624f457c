//go:build race

package sandbox

// slowdown stretches the limits on time, since the race detector slows the host's code about that much.
const slowdown = 20
