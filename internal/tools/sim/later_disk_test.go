package sim_test

import (
	"encoding/binary"
	"math/rand/v2"
	"strings"
	"testing"

	"tagalong/internal/env"
	"tagalong/internal/node"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/tools/sim"
	"tagalong/internal/version"
)

// A later release may have changed any record, and one that is read first would hide the cause.
func TestADiskOfALaterVersionIsRefusedBeforeItsRecordsAreRead(t *testing.T) {
	t.Parallel()
	d := sim.NewDisk()
	d.Set(keyspace.Identity.Start(), binary.AppendUvarint(nil, uint64(version.Supported().Latest+1)))
	d.Set(keyspace.Run.Numbered(1, ""), []byte("new"))
	_, err := node.New(node.Config{}, env.Env{Disk: &sim.Process{Disk: d}, Rand: rand.New(rand.NewPCG(1, 2))})
	if err == nil || !strings.Contains(err.Error(), "the data has format") {
		t.Errorf("the start gives %v", err)
	}
}
