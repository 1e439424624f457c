package api

import (
	"testing"
	"time"

	"tagalong/internal/api/calllog"
	"tagalong/internal/call"
)

func TestAQuietNodeShowsNoLogLineForGood(t *testing.T) {
	var book logBook
	group, at := call.Group{Function: "profile", Name: "ann"}, time.Unix(0, 0)
	book.add(LogLine{Time: at, Group: group, Text: "her address"})
	for age, want := range map[time.Duration]int{calllog.ShownFor - time.Second: 1, calllog.ShownFor: 0} {
		if page := book.read(logQuestion{Group: group}, at.Add(age)); len(page.Lines) != want {
			t.Errorf("after %v it shows %+v", age, page.Lines)
		}
	}
}
