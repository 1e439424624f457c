package history

import (
	"time"

	"tagalong/internal/service"
)

// Change is one that a function's feed gave. Unlike other records, a group's changes must come in the order in which they were read.
type Change struct {
	Function string `json:"function"`
	service.Change
}

// Name is that of its group, as FUNCTION/GROUP.
func (c *Change) Name() string { return c.Function + "/" + c.Group }

// Dump is what a group held, or that it was deleted. The history must have its feed, from the start until after the dump was made.
type Dump struct {
	Name    string    `json:"name"`          // FUNCTION/GROUP
	Time    time.Time `json:"time,omitzero"` // it lacks the keys that had ended by then
	Deleted bool      `json:"deleted,omitempty"`
	service.Contents
}
