package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tagalong/internal/knownbug"
)

func TestAStoreOfTheFirstReleaseOpensAfterAPowerCutInItsManifest(t *testing.T) {
	dir := t.TempDir()
	unpackSample(t, firstCountedFormat-1, dir)
	found, err := pebble.Peek(dir, vfs.Default)
	if err != nil {
		t.Fatal(err)
	}
	manifest := readFolder(t, dir)[filepath.Base(found.ManifestFilename)]
	const begun = 10 // of a record: its header, and a little more
	if err := os.WriteFile(found.ManifestFilename, append(manifest, manifest[:begun]...), 0o600); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "torn-manifest-of-first-release", func() error {
		_, err := open(dir, vfs.Default)
		return err
	})
}
