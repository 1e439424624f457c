package guesttest

import (
	"encoding/binary"
	"fmt"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"unicode/utf8"

	"tagalong/guest"
	"tagalong/guest/entry"
	"tagalong/guest/internal/abi"
)

type group struct {
	version    uint64 // of its function
	migrations int    // that it has had
	writes     uint64
	keys       map[string]entry.Entry
	timers     map[string]*chore
}

// host serves one call on a copy of its group.
type host struct {
	request
	world      *World
	deployment *deployment
	draft      group
	written    []string // keys
	sent       []*chore
	err        error
}

// transact runs a call, and keeps its effects if it succeeds.
func (w *World) transact(d *deployment, r request) (result []byte, err error) {
	h := &host{request: r, world: w, deployment: d, draft: group{version: d.version, keys: map[string]entry.Entry{}, timers: map[string]*chore{}}}
	if g := w.groups[r.group]; g != nil {
		w.expire(r.group)
		h.draft.writes = g.writes
		maps.Copy(h.draft.keys, g.keys)
		maps.Copy(h.draft.timers, g.timers)
	}
	done := make(chan struct{})
	go func() { // its own goroutine, which fail can end past any recover
		defer close(done)
		defer func() {
			if reason := recover(); reason != nil {
				h.err = fmt.Errorf("panic: %v\n%s", reason, debug.Stack())
			}
		}()
		result, h.err = d.serve(h)
	}()
	if <-done; h.err != nil {
		return nil, h.err
	}
	if d.Methods[r.method].Write {
		h.draft.migrations = len(d.Migrations)
		if step, migrates := strings.CutPrefix(r.method, "$"); migrates && !isAttendance(r.method) {
			h.draft.migrations, r.method = slices.Index(d.Migrations, step)+1, migrateMethod
		}
		w.groups[r.group], w.messages = &h.draft, append(w.messages, h.sent...)
		w.report(r, h.written)
		if d.Lifespan != 0 && w.began[r.group] == 0 && r.method != migrateMethod {
			w.began[r.group] = w.now.UnixMilli()
		}
	}
	return result, nil
}

func (h *host) fail(format string, args ...any) {
	h.err = fmt.Errorf(format, args...)
	runtime.Goexit()
}

func (h *host) mustWrite() {
	if !h.deployment.Methods[h.method].Write {
		h.fail("%q is declared a read, so it can't change state, send or set timers", h.method)
	}
}

func (h *host) Input(field abi.Field) []byte {
	function, name, _ := strings.Cut(h.group, "/")
	return []byte([...]string{
		abi.Export: h.deployment.export, abi.Method: h.method, abi.Argument: string(h.argument),
		abi.Function: function, abi.Group: name, abi.CallerID: h.caller.ID,
	}[field])
}

func (h *host) Room(bytes int) []byte { return make([]byte, bytes) }
func (h *host) CallerKind() uint32    { return uint32(h.caller.Kind) }
func (h *host) Now() int64            { return h.world.now.UnixMilli() }
func (h *host) SkippedTicks() int64   { return h.skippedTicks }
func (h *host) Uint64() uint64        { return h.world.random.Uint64() }
func (h *host) Log(line string)       { h.world.logf("%s %s: %s", h.group, h.method, line) }

func (h *host) Get(key string) ([]byte, bool) {
	e, ok := h.draft.keys[key]
	if !ok {
		return nil, false
	}
	return e.AppendValue([]byte{}), true
}

func (h *host) Count(key string) int64 {
	n, err := h.draft.keys[key].Count()
	if err != nil {
		h.fail("can't count %q: %w", key, err)
	}
	return n
}

func (h *host) Scan(prefix, from string, limit int) abi.Page {
	return h.page(prefix, from, limit, func(key string) []byte { return h.draft.keys[key].AppendValue(nil) })
}

func (h *host) ScanCounts(prefix, from string, limit int) abi.Page {
	return h.page(prefix, from, limit, func(key string) []byte { return entry.AppendBinary(nil, h.Count(key)) })
}

func (h *host) page(prefix, from string, limit int, show func(key string) []byte) abi.Page {
	page := abi.Page{0}
	for _, key := range slices.Sorted(maps.Keys(h.draft.keys)) {
		if strings.HasPrefix(key, prefix) && key >= from {
			value := show(key)
			page = binary.LittleEndian.AppendUint32(page, uint32(len(key)))
			page = binary.LittleEndian.AppendUint32(page, uint32(len(value)))
			page = append(append(page, key...), value...)
			if limit--; limit == 0 {
				page[0] = 1
				break
			}
		}
	}
	return page
}

func (h *host) Put(key string, value []byte) { h.store(key, entry.OfValue(slices.Clone(value), 0)) }

func (h *host) PutFor(key string, value []byte, lifetime int64) {
	h.store(key, entry.OfValue(slices.Clone(value), max(1, h.Now()+lifetime)))
}

func (h *host) store(key string, e entry.Entry) {
	if h.Delete(key); !e.Ended(h.Now()) {
		h.draft.keys[key], h.written = e, append(h.written, key)
	}
}

func (h *host) Delete(key string) {
	h.mustWrite()
	if _, ok := h.draft.keys[key]; ok {
		h.written = append(h.written, key)
	}
	delete(h.draft.keys, key)
}

func (h *host) Add(key string, n, expires int64) int64 {
	if d := h.deployment; d.Level == guest.Causal && d.LocalKeys != "" && strings.HasPrefix(key, d.LocalKeys) && (!strings.HasPrefix(h.method, "$") || isAttendance(h.method)) {
		h.fail("can't add to %q: in a causal group, a key that begins with %q is only put or deleted", key, d.LocalKeys)
	}
	counter, err := h.draft.keys[key].Add(n, expires)
	if h.store(key, counter); err != nil {
		h.fail("can't add %d to %q: %w", n, key, err)
	}
	return entry.Binary(counter.Bytes)
}

func (h *host) checkName(name, of string) {
	if name == "" || !utf8.ValidString(name) {
		h.fail("%q can't name a %s: it must be UTF-8, and not empty", name, of)
	}
}

func (h *host) checkPublicName(name, of string) {
	if h.checkName(name, of); strings.HasPrefix(name, "$") || strings.Contains(name, "/") {
		h.fail(`%q can't name a %s: it may not start with "$" or hold "/"`, name, of)
	}
}

func (h *host) Send(function, group, method string, argument []byte) {
	h.checkPublicName(function, "function")
	h.checkName(group, "group")
	h.checkPublicName(method, "method")
	h.send(function, group, method, argument)
}

func (h *host) send(function, group, method string, argument []byte) {
	h.mustWrite()
	r := request{group: function + "/" + group, method: method, argument: slices.Clone(argument), caller: guest.Caller{Kind: guest.FromGroup, ID: h.group}}
	h.sent = append(h.sent, &chore{request: r, at: h.Now()})
}

func (h *host) SetTimer(name, method string, argument []byte, at, period int64) {
	h.checkName(name, "timer")
	h.checkPublicName(method, "method")
	if h.mustWrite(); !h.deployment.Methods[method].Write {
		h.fail("timer %q must call one of the function's writes, and %q is not one", name, method)
	}
	r := request{group: h.group, method: method, argument: slices.Clone(argument), caller: guest.Caller{Kind: guest.FromTimer, ID: name}}
	h.draft.timers[name] = &chore{request: r, at: at, period: period}
}

func (h *host) CancelTimer(name string) {
	h.mustWrite()
	delete(h.draft.timers, name)
}
