package cli

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"
)

// packed is a tar archive under zstd, of names and contents in turn.
func packed(t *testing.T, entries ...string) []byte {
	var file bytes.Buffer
	compressed, err := zstd.NewWriter(&file)
	archive := tar.NewWriter(compressed)
	for ; len(entries) > 0; entries = entries[2:] {
		_ = archive.WriteHeader(&tar.Header{Name: entries[0], Size: int64(len(entries[1]))}) // Close reports it
		_, _ = io.WriteString(archive, entries[1])
	}
	if err = errors.Join(err, archive.Close(), compressed.Close()); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestWhatABackupMayReplace(t *testing.T) {
	const manifest, ended = `{"tagalong_backup":2}`, `"ended":"2026-01-01T00:00:00Z"`
	for name, test := range map[string]struct {
		content            []byte
		byWhole, byPartial bool
	}{
		"an empty file":    {nil, true, true},
		"notes":            {[]byte("notes"), false, false},
		"another archive":  {packed(t, "manifest.json", `{"name":"an app"}`), false, false},
		"a whole backup":   {packed(t, "manifest.json", manifest, "summary.json", `{`+ended+`}`), true, false},
		"a partial backup": {packed(t, "manifest.json", manifest, "summary.json", `{"failed":[{}],`+ended+`}`), true, true},
	} {
		path := filepath.Join(t.TempDir(), "nightly")
		if err := os.WriteFile(path+partialSuffix, test.content, 0o600); err != nil {
			t.Fatal(err)
		}
		if got := replaceable(path + partialSuffix); got != test.byWhole {
			t.Errorf("a whole backup replaces %s: %v", name, got)
		}
		if got := partialName(path); (got == path+partialSuffix) != test.byPartial {
			t.Errorf("beside %s, a partial backup goes to %s", name, got)
		}
	}
}

func TestAFileThatTakesABackupsNameMeanwhileIsKept(t *testing.T) {
	path := filepath.Join(t.TempDir(), "nightly")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	err := saveFile(nil, path, replaceable, func(io.Writer) (string, error) { return path, os.WriteFile(path, []byte("notes"), 0o600) })
	if kept, _ := os.ReadFile(path); err == nil || string(kept) != "notes" {
		t.Errorf("got %v, and the file holds %q", err, kept)
	}
}
