package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tagalong/internal/api/players"
	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/function"
	"tagalong/internal/node/rescue"
	"tagalong/internal/server/store"
)

// Stopped is what the stores of stopped nodes hold. It implements operate.Stopped.
type Stopped struct{ *rescue.Cluster }

// ReadStopped surveys the stores in some folders.
func ReadStopped(dirs []string) (Stopped, error) {
	var stores []rescue.Store
	for _, dir := range dirs {
		stores = append(stores, rescue.Store{Name: dir, Read: func(visit func(env.Reader)) error { return readCopy(dir, visit) }})
	}
	cluster, err := rescue.Survey(stores)
	return Stopped{cluster}, err
}

// Deployments lists every version of every function.
func (s Stopped) Deployments() (all []function.Deployment) {
	for _, name := range slices.Sorted(maps.Keys(s.Functions)) {
		for _, d := range s.Functions[name] {
			all = append(all, d.Whole())
		}
	}
	return all
}

// Module gives the bytes of a deployed module.
func (s Stopped) Module(hash string) ([]byte, error) { return unpackModule(hash, s.Blob) }

// Bans lists those that hold, in JSON.
func (s Stopped) Bans(now time.Time) ([]byte, error) {
	return json.Marshal(new(players.Lockouts).Follow(s.Setting).List(now).Bans)
}

// Groups visits what is left of each.
func (s Stopped) Groups(now time.Time, visit func(g call.Group, archive []byte, deleted bool, flaw error) error) error {
	return s.Export(now, func(g rescue.Saved) error { return visit(g.Group, g.Archive, g.Deleted, g.Flaw) })
}

// readCopy copies a store to the folder for temporary files, since opening one writes to it.
func readCopy(dir string, visit func(env.Reader)) error {
	if !store.Exists(dir) {
		return errors.New("it is no node's store: name `store`, or a `store.aside-TIME`, in the node's folder")
	}
	scratch, err := os.MkdirTemp("", "tagalong-rescue-")
	if err != nil {
		return err
	}
	copied := filepath.Join(scratch, "store")
	if err = os.CopyFS(copied, os.DirFS(dir)); err == nil {
		err = readStore(copied, visit)
	}
	return errors.Join(err, os.RemoveAll(scratch))
}

// readStore leaves its goroutine to a store that fails.
func readStore(dir string, visit func(env.Reader)) error {
	const memory = 256 << 20
	ended := make(chan error, 1)
	end := func(err error) {
		select {
		case ended <- err:
		default:
		}
	}
	go func() {
		defer func() {
			if cause := recover(); cause != nil {
				record, unreadable := cause.(env.Unreadable)
				if !unreadable {
					panic(cause)
				}
				end(fmt.Errorf("it holds data that this release can't read: %w", record))
			}
		}()
		options := store.Options{Dir: dir, MemoryBytes: memory, Post: func(func()) {}, Fail: end, Log: slog.New(slog.DiscardHandler)}
		// A visit can't be repeated, so bad blocks are seen to first. Reading meets those that are left, and a replica's checksum shows what was cut out.
		_, _ = store.Rebuild(options)
		_ = store.Mend(options)
		s, err := store.Open(options)
		if err == nil {
			visit(s)
			err = s.Close()
		}
		end(err)
	}()
	return <-ended
}
