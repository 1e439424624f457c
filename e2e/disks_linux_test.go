package e2e

import (
	"testing"

	"golang.org/x/sys/unix"
)

// A limit on file size fails a process's writes as a full volume would, and needs no privilege.
func TestAFullDiskAcknowledgesNothing(t *testing.T) {
	c := up(t)
	const group, incoming = "kv/full", "kv/incoming"
	fill(c, incoming, 4)
	c.Move(incoming, "e3")
	c.Create("e1", group, "strict")
	c.Move(group, "e1")
	loads := []*load{startLoad(t, c, group, "e2", "r1"), startLoad(t, c, incoming, "e3")}
	loads[0].awaitProgress()

	if err := unix.Prlimit(c.Node("e1").PID, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil); err != nil {
		t.Fatal(err)
	}
	askMove(c, "e3", incoming, "e1")
	for _, l := range loads {
		l.awaitProgress()
	}
	restart(c, "e1")
	awaitHealth(c)
	for _, l := range loads {
		c.Move(l.group, "e1")
		l.finish("e1")
	}
}
