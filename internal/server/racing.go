//go:build race

package server

// racing has a node use its other cores whether or not that pays, so that the race detector sees them at work on any machine.
const racing = true
