//go:build !linux || !amd64 || wazero

package amd64

import "unsafe"

// Available reports whether this machine can run the code.
func Available() bool { return false }

func resume(unsafe.Pointer) { panic("not available") }

func routines() (leave, finish, onFault, copy, fill uintptr) { return }

func keepPagesSmall([]byte) {}
