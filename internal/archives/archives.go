// Package archives is the format of an exported group, for those outside a node.
package archives

import (
	"io"
	"iter"

	"tagalong/internal/call"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

// What an archive holds, and what it says of its group's messages.
type (
	Archive   = state.Archive
	Info      = state.ArchiveInfo
	Mail      = state.Mail
	Counts    = state.Counts
	Forgotten = state.Forgotten
	Receipts  = state.Receipts
)

// UnknownReceipts stand for those of a group that can't be read.
var UnknownReceipts = state.UnknownReceipts

// Parse checks and decodes an export. Its Bytes are what an import takes.
func Parse(archive []byte) (*Archive, error) { return state.ParseArchive(archive) }

// EncodePatch checks some contents, and gives the patch that makes them a group's at a version.
func EncodePatch(c *service.Contents, ifVersion uint64) ([]byte, error) {
	return state.EncodePatch(c, ifVersion)
}

// Describe checks an export, and describes it.
func Describe(archive []byte) (Info, error) {
	a, err := state.ParseArchive(archive)
	if err != nil {
		return Info{}, err
	}
	return a.Info(), nil
}

// Parts splits an archive as it arrives, so that none need hold all of it.
func Parts(archive io.Reader) iter.Seq2[[]byte, *call.Error] { return state.Parts(archive) }

// A Span places a part in its archive. Next is empty in the last.
type Span = state.Span

// SpanOf reads a part's span, and checks nothing.
func SpanOf(part []byte) Span { return state.LastSpan(part) }

// Lack is Archive.Lack for a part, and nil for one that can't be read.
func Lack(part []byte) error {
	if a, err := state.ParsePart(part); err == nil {
		return a.Lack()
	}
	return nil
}

// CheckPart checks the part that must follow a span, and gives its own. The first follows the zero Span.
func CheckPart(last Span, data []byte) (Span, error) {
	part, err := state.ParsePartAfter(last, data)
	if err != nil {
		return last, err
	}
	return part.Span, nil
}

// Fence has a part refused by a group that has had an import since a version. It leaves one alone that can't be read, or is of format 1.
func Fence(part []byte, seen uint64) []byte {
	a, err := state.ParsePart(part)
	if err != nil || state.OfFirstFormat(part) {
		return part
	}
	a.Conditional, a.Seen = true, seen
	return a.Bytes()
}
