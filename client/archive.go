package client

import "tagalong/internal/node/state"

// What an archive says of its group's messages.
type (
	ArchiveInfo = state.ArchiveInfo
	Mail        = state.Mail
	Counts      = state.Counts
)

// DescribeArchive checks what Export gave, and describes it.
func DescribeArchive(archive []byte) (ArchiveInfo, error) {
	a, err := state.ParseArchive(archive)
	if err != nil {
		return ArchiveInfo{}, err
	}
	return a.Info(), nil
}
