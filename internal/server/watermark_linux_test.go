package server

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// memoRig is a /dev/shm of its own.
type memoRig struct {
	memo
	dir    string
	booted time.Time
}

func withEachMemo(t *testing.T, test func(*testing.T, *memoRig)) {
	for _, m := range []memo{watermarks, promiseLogs} {
		t.Run(m.prefix, func(t *testing.T) {
			dir, err := os.MkdirTemp(sharedMemory, "test")
			if err != nil {
				t.Skip(err)
			}
			t.Cleanup(func() { _ = os.RemoveAll(dir) })
			m.spared = 0 // as if there were no more room
			test(t, &memoRig{m, dir, bootTime(time.Now())})
		})
	}
}

func (r *memoRig) files() []string { return must(filepath.Glob(filepath.Join(r.dir, "*"))) }

// run plays a node's run, which leaves a mark. It reports whether it found the last one's.
func (r *memoRig) run(folder string, meanwhile func(memory []byte)) (found bool) {
	memory, _, err := r.open(r.dir, folder, "e1", r.booted, 0)
	must(0, err)
	if found, memory[0] = memory[0] == 7, 7; meanwhile != nil {
		meanwhile(memory)
	}
	must(0, unix.Munmap(memory))
	return found
}

func TestAMemoLastsAsLongAsItsFolder(t *testing.T) {
	withEachMemo(t, func(t *testing.T, r *memoRig) {
		folder := t.TempDir()
		if r.run(folder, nil) || !r.run(folder, nil) {
			t.Error("the next run doesn't find it")
		}
		must(0, os.Chmod(r.files()[0], 0o666))
		if _, _, err := r.open(r.dir, folder, "e1", r.booted, 0); err == nil {
			t.Error("it is trusted though anyone could have written it")
		}
		must(0, os.Chmod(r.files()[0], 0o600))
		must(0, os.Remove(folder))
		if r.run(t.TempDir(), nil) || len(r.files()) != 1 {
			t.Errorf("another folder shares it, or it outlasts its own: %v", r.files())
		}
	})
}

func TestAWatermarkAwaitsAFolderThatIsYetToBePutBack(t *testing.T) {
	withEachMemo(t, func(t *testing.T, r *memoRig) {
		if r.prefix != watermarks.prefix {
			return
		}
		r.memo = watermarks
		folder := t.TempDir()
		r.run(folder, nil)
		must(0, os.Remove(folder))
		r.run(t.TempDir(), nil)
		if must(0, os.Mkdir(folder, 0o700)); !r.run(folder, nil) {
			t.Error("another node's start removes it")
		}
	})
}

func TestAMemoOutlastsAStepOfTheDateThatIsNoSignOfARestore(t *testing.T) {
	withEachMemo(t, func(t *testing.T, r *memoRig) {
		folder := t.TempDir()
		hearTheTrueTime := func(memory []byte) { (&life{memos: [][]byte{memory}}).dateBoot(time.Now()) }
		r.run(folder, nil)
		if r.booted = r.booted.Add(-time.Hour); !r.run(folder, hearTheTrueTime) {
			t.Error("it is lost when the date goes back")
		}
		if r.booted = r.booted.Add(time.Hour); !r.run(folder, hearTheTrueTime) {
			t.Error("it is lost when a slow date is put right")
		}
		if r.booted = r.booted.Add(time.Minute); r.run(folder, nil) {
			t.Error("it outlasts a minute that the machine has missed")
		}
	})
}

func TestAMemoOutlastsTheStartOfANodeThatCannotSeeItsFolder(t *testing.T) {
	withEachMemo(t, func(t *testing.T, r *memoRig) {
		neighbour, hidden := t.TempDir(), filepath.Join(t.TempDir(), "volume")
		if r.run(hidden, func([]byte) { r.run(neighbour, nil) }); len(r.files()) != 2 {
			t.Error("it is removed while its node runs")
		}
		// The link stands for a volume that only the node's own container has.
		must(0, os.Symlink(r.dir, hidden))
		r.run(hidden, nil)
		must(0, os.Remove(hidden))
		if r.run(neighbour, nil); !r.run(hidden, nil) {
			t.Error("it is removed between two runs")
		}
	})
}
