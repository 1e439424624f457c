package rollback

import (
	"bytes"
	"encoding/binary"

	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
)

// A folder that is copied back has other files than those that it was written in, and so can tell by itself that it may be old.
// Two such copies could attest to each other, so its shutdown record then counts only beside a whole watermark.
// The next shutdown record excuses only those whose word this run has, so it is as good as any.

func (g *Guard) openBirth() {
	birth := binary.BigEndian.AppendUint64(nil, g.turns.Host.DiskBirth())
	if stored, _ := g.turns.Disk.Get(keyspace.Birth.Start()); !bytes.Equal(stored, birth) {
		g.copied = !g.turns.Fresh && !mutant.On("copied folder passes for its original")
		g.turns.Disk.Set(keyspace.Birth.Start(), mutant.Zero("copy never becomes an original", birth))
	}
}
