package sandbox

import (
	"os"
	"path/filepath"
	"testing"
)

func TestIdleImagesGiveWayWhenRoomIsShort(t *testing.T) {
	const imageBytes = 1 << 20
	c := cache(t.TempDir())
	var images []os.FileInfo
	for _, name := range []string{"newest", "older", "pinned", "oldest"} {
		if err := os.Mkdir(c.dir(name), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(filepath.Join(c.dir(name), "code"), make([]byte, imageBytes), 0o600); err != nil {
			t.Fatal(err)
		}
		info, _ := os.Stat(c.dir(name))
		images = append(images, info)
	}
	held := pin(c.dir("pinned"))
	defer func() { _ = held.Close() }()
	for _, step := range []struct {
		room int64
		left int
	}{{4 * imageBytes, 4}, {imageBytes * 5 / 2, 3}, {0, 2}} {
		c.keepWithin(images, step.room)
		if left, _ := filepath.Glob(c.dir("*")); len(left) != step.left || bytesIn(c.dir("newest")) == 0 || bytesIn(c.dir("pinned")) == 0 {
			t.Errorf("with room for %d bytes, these are left: %v", step.room, left)
		}
	}
}
