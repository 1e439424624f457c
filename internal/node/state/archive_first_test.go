package state

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

func TestAnArchiveOfFormat1MayBeOfAnySize(t *testing.T) {
	old := &archive1{Level: call.Strict}
	for i := range 2 * call.MaxArchiveBytes / 500 {
		old.Keys = append(old.Keys, Change{Key: fmt.Sprintf("%sf/%0500d", inboxKeys, i), Value: []byte{1}})
	}
	data := wire.Append([]byte(archiveMagic1), old)
	archive, err := ParseArchive(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
	if err == nil {
		archive, err = ParseArchive(archive.Bytes())
	}
	if err != nil || len(archive.Keys) != len(old.Keys) {
		t.Fatalf("it was not read whole: %v", err)
	}
}
