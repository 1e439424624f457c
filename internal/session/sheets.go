package session

import (
	"slices"
	"strings"

	"tagalong/internal/member"
	"tagalong/internal/wire"
)

const (
	// sheetsFollow parts a token from the sheets that it names. Clients that can't read tokens look for it, and cut there.
	sheetsFollow = "."
	maxSheets    = 64
)

// SheetName tells a cut-off site's sheet from all others. It also says what an owner needs to judge a sheet that it has never seen.
type SheetName struct {
	Born, Seq   uint64 // of the site's copy, when the sheet began
	Node        member.ID
	Incarnation uint32
	Nonce       uint64
}

// Code implements wire.Value.
func (n *SheetName) Code(c *wire.Coder) {
	wire.Fixed64(c, &n.Born)
	wire.Uint(c, &n.Seq)
	wire.Fixed32(c, &n.Node)
	wire.Uint(c, &n.Incarnation)
	wire.Fixed64(c, &n.Nonce)
}

// SheetMark stands for a sheet's first Count writes.
type SheetMark struct {
	SheetName
	Count uint64
}

// Code implements wire.Value.
func (m *SheetMark) Code(c *wire.Coder) {
	m.SheetName.Code(c)
	wire.Uint(c, &m.Count)
}

// SheetMarks has one mark at most for each sheet.
type SheetMarks []SheetMark

// Code implements wire.Value.
func (marks *SheetMarks) Code(c *wire.Coder) {
	wire.Slice(c, (*[]SheetMark)(marks))
	c.Require(func() bool { return len(*marks) <= maxSheets })
}

// Covers reports whether one of the marks stands for all that another does.
func (marks SheetMarks) Covers(other SheetMark) bool {
	return slices.ContainsFunc(marks, func(m SheetMark) bool { return m.SheetName == other.SheetName && m.Count >= other.Count })
}

// With gives the marks that stand for both lists, and changes neither.
func (marks SheetMarks) With(more SheetMarks) SheetMarks {
	for _, mark := range more {
		if !marks.Covers(mark) {
			marks = append(slices.DeleteFunc(slices.Clone(marks), SheetMarks{mark}.Covers), mark)
		}
	}
	return marks
}

// NamesSheet reports whether a token, or any in a list, stands for writes that only a cut-off site may hold.
func NamesSheet(text string) bool { return strings.Contains(text, sheetsFollow) }

// WithoutSheets gives a token, or a list, that demands only what has been saved.
func WithoutSheets(text string) string {
	tokens := strings.Split(text, ",")
	for i := range tokens {
		tokens[i], _, _ = strings.Cut(tokens[i], sheetsFollow)
	}
	return strings.Join(tokens, ",")
}
