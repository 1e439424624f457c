// Package kit serves the test kit for scripts, which is sdk/test.ts in a scaffold. Its worlds are those of package guesttest,
// and their functions run in the real sandbox.
//
// The two sides exchange lines of JSON. Each request gets one reply with its ID. Before that, the ID may be on a reply that
// holds an HTTP request, which the test answers with the op "respond". Projects keep their copies of test.ts, so no field may change its meaning.
package kit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"

	"tagalong/guest"
	"tagalong/internal/call"
	"tagalong/internal/sandbox"
)

// A request has the fields that its Op needs. The test sends one at a time to each world, which the first creates.
type request struct {
	ID, World int
	Op        string

	Path, Name              string
	Group, Method, Argument string
	Caller                  guest.Caller
	Hold                    bool
	Ms                      int64
	Keys                    map[string]string
	Before                  string
	Status, Watch           int
	Body                    []byte
}

type reply struct {
	ID    int          `json:"id"`
	HTTP  *httpRequest `json:"http,omitempty"`
	Value any          `json:"value,omitempty"`
	Error *failure     `json:"error,omitempty"`
	Now   int64        `json:"now"`
	Log   []string     `json:"log,omitempty"`
}

type failure struct {
	Code   call.Code `json:"code"`
	Detail string    `json:"detail"`
}

func (f *failure) Error() string { return f.Detail }

// Serve answers requests until they end. It keeps compiled modules in cacheDir.
func Serve(ctx context.Context, cacheDir string, requests io.Reader, replies io.Writer) error {
	box, err := sandbox.NewStandalone(cacheDir)
	if err != nil {
		return err
	}
	defer box.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var writing sync.Mutex
	send := func(r reply) {
		writing.Lock()
		defer writing.Unlock()
		_ = json.NewEncoder(replies).Encode(r) // if the test has gone, its requests end too
	}
	modules, worlds := &modules{box: box, built: map[string]*module{}}, map[int]*world{}
	for decoder := json.NewDecoder(requests); ; {
		var r request
		if err := decoder.Decode(&r); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("reading a request of the test kit: %w", err)
		}
		if worlds[r.World] == nil {
			worlds[r.World] = newWorld(ctx, modules, send)
		}
		go worlds[r.World].serve(r) // so that a test which hangs holds up no other
	}
}
