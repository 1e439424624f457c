package schema

import (
	"reflect"
	"testing"

	"tagalong/internal/call"
)

func FuzzParseBulk(f *testing.F) {
	f.Add(AppendBulk(nil, []BulkItem{{call.Group{Function: "f", Name: "a/b"}, []byte("archive")}, {}}))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1})
	f.Add(make([]byte, 3*MaxBulkGroups+3))
	f.Fuzz(func(t *testing.T, data []byte) {
		items, _ := ParseBulk(data)
		if again, err := ParseBulk(AppendBulk(nil, items)); err != nil || !reflect.DeepEqual(again, items) || len(items) > MaxBulkGroups {
			t.Errorf("%q came back as %q: %v", items, again, err)
		}
	})
}
