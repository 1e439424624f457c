package history

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"tagalong/internal/call"
)

func readAll(path string) (records []Record, err error) {
	err = Lines(path, func(_ int, line []byte) error {
		record, err := Decode(bytes.Clone(line))
		records = append(records, record)
		return err
	})
	return records, err
}

func TestJoinedFilesReadBack(t *testing.T) {
	group := Group{Name: "kv/ä\n", Level: call.Causal, Initial: []byte(`{"values":{}}`)}
	op := Op{Group: group.Name, Client: 7, Method: "get", Argument: []byte("{\n\"key\": \"a\"}"), Start: 1 << 60, End: 1<<60 + 1}
	loss := DiskLoss{Node: "e1", Start: 3, End: 4}
	for _, name := range []string{"plain", "packed.zst"} {
		path := filepath.Join(t.TempDir(), name)
		w, err := Create(path, 5)
		if err != nil {
			t.Fatal(err)
		}
		w.Group(group)
		w.Op(op)
		w.DiskLoss(loss)
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
		once, _ := os.ReadFile(path)
		if err := os.WriteFile(path, append(once, once...), 0o600); err != nil {
			t.Fatal(err)
		}
		compact := op
		compact.Argument = []byte(`{"key":"a"}`)
		want := []Record{{Header: &Header{Format, 5}}, {Group: &group}, {Op: &compact}, {DiskLoss: &loss}}
		if got, err := readAll(path); err != nil || !reflect.DeepEqual(got, append(want, want...)) {
			t.Errorf("%s: read %+v, %v", name, got, err)
		}
	}
}

func TestBadFilesNameTheCause(t *testing.T) {
	const header = "\ufeff{\"header\":{\"format\":1}}\r\n\r\n"
	for content, want := range map[string]string{
		"":                        "empty",
		"player,time\n":           "header",
		`{"header":{"format":2}}`: "format 2",
		header + `{"other":1}`:    "no known kind",
		header + `{"op":{"gro`:    "json",
		header + `{"op":{"group":"kv/a","method":"get","start":2,"end":1}}`: "ends before",
	} {
		path := filepath.Join(t.TempDir(), "h")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := readAll(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", content, err, want)
		}
	}
}
