package sim_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"maps"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// A line of testdata/messages-N.txt has a message that a node of version N sent, and what it means.
func messagesPath(v version.Cluster) string { return fmt.Sprintf("testdata/messages-%d.txt", v) }

// If this fails, a release couldn't work beside the last: see "Changing a format" in docs/internals/architecture.md.
// After a field is renamed, -record gives the same bytes their new words.
func TestMessagesKeepTheirBytesAndTheirMeaning(t *testing.T) {
	s := stage.StoredWorld()
	if failure := s.Try(s.Found); failure != "" {
		t.Fatal(failure)
	}
	types, supported := messageTypes(s.Machines[0].Process.Node.Links().Types()), version.Supported()
	unseen := maps.Clone(types)
	for v := supported.Oldest; v <= supported.Latest; v++ {
		if *record {
			types.record(t, v)
		}
		for _, line := range readLines(t, messagesPath(v)) {
			sent := bytesOf(t, line)
			if got, err := types.line(sent); got != line {
				t.Errorf("version %d has\n%s\nbut this release makes of it\n%s (%v)", v, line, got, err)
			}
			delete(unseen, wire.Kind(sent[0]))
		}
	}
	for kind, message := range unseen {
		t.Errorf("no bytes are recorded for %v, of kind %d", message, kind)
	}
}

type messageTypes map[wire.Kind]reflect.Type

func readLines(t *testing.T, path string) []string {
	text, err := os.ReadFile(path)
	if err != nil && !*record {
		t.Fatal(err)
	}
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' })
}

func bytesOf(t *testing.T, line string) []byte {
	encoded, _, _ := strings.Cut(line, " ")
	sent, err := hex.DecodeString(encoded)
	if err != nil {
		t.Fatal(err)
	}
	return sent
}

// line decodes a message, and gives it encoded again, with the fields that are set.
func (types messageTypes) line(sent []byte) (string, error) {
	e, _, err := wire.NextEnvelope(sent)
	if err != nil || types[e.Kind] == nil {
		return "", fmt.Errorf("no message of kind %d: %w", e.Kind, err)
	}
	message := reflect.New(types[e.Kind]).Interface().(wire.Message)
	if err := wire.Decode(e.Body, message); err != nil {
		return "", err
	}
	words := []string{hex.EncodeToString(new(wire.Coder).AppendMessage(nil, message)), types[e.Kind].Name()}
	eachField(reflect.ValueOf(message), "", func(path string, v reflect.Value) {
		if words = append(words, fmt.Sprintf("%s=%v", path, v)); v.Kind() == reflect.String || v.Kind() == reflect.Slice {
			words[len(words)-1] = fmt.Sprintf("%s=%q", path, v)
		}
	})
	return strings.Join(words, " "), nil
}

func eachField(v reflect.Value, path string, set func(path string, v reflect.Value)) {
	switch {
	case v.IsZero() || v.Kind() == reflect.Slice && v.Len() == 0:
	case v.Type() == reflect.TypeFor[state.Instant]():
		set(path, reflect.ValueOf(v.Interface().(state.Instant).UnixMilli()))
	case v.Kind() == reflect.Pointer:
		eachField(v.Elem(), path, set)
	case v.Kind() == reflect.Struct:
		for field, value := range v.Fields() {
			if field.Anonymous {
				eachField(value, path, set)
			} else if field.Name != "room" { // which only backs other fields
				eachField(value, path+"."+field.Name, set)
			}
		}
	case v.Kind() == reflect.Array || v.Kind() == reflect.Slice && v.Type().Elem().Kind() != reflect.Uint8:
		for i := range v.Len() {
			eachField(v.Index(i), path, set)
		}
	default:
		set(path, v)
	}
}

// record keeps what can still be read. For the latest version it adds the shortest message that shows each field.
func (types messageTypes) record(t *testing.T, v version.Cluster) {
	var lines []string
	shown := map[string]bool{}
	add := func(sent []byte) {
		if line, err := types.line(sent); err == nil && bytes.Equal(bytesOf(t, line), sent) {
			lines = append(lines, line)
			e, _, _ := wire.NextEnvelope(sent)
			message := reflect.New(types[e.Kind]).Interface().(wire.Message)
			wire.MustDecode(e.Body, message)
			eachShape(message, func(shape string) { shown[shape] = true })
		} else {
			t.Logf("version %d loses %x", v, sent)
		}
	}
	for _, line := range readLines(t, messagesPath(v)) {
		add(bytesOf(t, line))
	}
	if v == version.Supported().Latest {
		shortest := overhearAll(t)
		for _, shape := range slices.Sorted(maps.Keys(shortest)) {
			if !shown[shape] {
				add(shortest[shape])
			}
		}
	}
	slices.Sort(lines)
	if err := os.WriteFile(messagesPath(v), []byte(strings.Join(slices.Compact(lines), "\n")+"\n"), 0o644); err != nil {
		t.Fatal(err)
	}
}

func eachShape(message wire.Message, each func(string)) {
	kind := fmt.Sprint(message.Kind())
	each(kind)
	eachField(reflect.ValueOf(message), kind, func(path string, _ reflect.Value) { each(path) })
}

// overhearAll plays every story and some seeds.
func overhearAll(t *testing.T) map[string][]byte {
	var mu sync.Mutex
	shortest := map[string][]byte{}
	sim.Overhear = func(message wire.Message) {
		if sent := new(wire.Coder).AppendMessage(nil, message); len(sent) < 1000 {
			eachShape(message, func(shape string) {
				mu.Lock()
				defer mu.Unlock()
				if known := shortest[shape]; known == nil || len(sent) < len(known) {
					shortest[shape] = sent
				}
			})
		}
	}
	defer func() { sim.Overhear = nil }()
	var all sync.WaitGroup
	for _, s := range allStories() {
		all.Go(func() { s.Take(1) })
	}
	sim.Sweep(t.Context(), 1, *stage.Seeds, runtime.GOMAXPROCS(0), func(sim.Result) {})
	all.Wait()
	return shortest
}
