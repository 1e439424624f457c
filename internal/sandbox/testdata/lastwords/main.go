// Methods that write a secret to standard error, and then crash.
package main

import (
	"fmt"
	"os"
	"strings"
	"sync"

	"tagalong/guest"
)

var _ = guest.Define("lastwords", guest.Strict).
	Read("panic", guest.AnyPlayer, after(func() { panic("the lid is stuck") })).
	Read("fatal", guest.AnyPlayer, after(new(sync.Mutex).Unlock)).
	Read("exit", guest.AnyPlayer, after(func() { os.Exit(2) }))

func after(crash func()) guest.Handler {
	return func(*guest.Call) ([]byte, error) {
		fmt.Fprint(os.Stderr, strings.Repeat("recovered from panic: a secret\n", 3000))
		fmt.Fprint(os.Stderr, "panic: a secret")
		crash()
		return nil, nil
	}
}

func main() {}
