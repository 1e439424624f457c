package schema

import (
	"encoding/binary"
	"errors"

	"tagalong/internal/call"
)

// The limits of one bulk request.
const (
	MaxBulkGroups = 256
	MaxBulkBytes  = 4 << 20
)

// BulkItem is one group in a bulk request, or in its answer.
type BulkItem struct {
	call.Group
	Archive []byte
}

// AppendBulk encodes items: for each a function, a name and an archive, each of which follows its length as a varint.
func AppendBulk(data []byte, items []BulkItem) []byte {
	for _, item := range items {
		data = appendField(appendField(appendField(data, item.Function), item.Name), item.Archive)
	}
	return data
}

func appendField[T string | []byte](data []byte, field T) []byte {
	return append(binary.AppendUvarint(data, uint64(len(field))), field...)
}

// ParseBulk undoes AppendBulk. The archives share the data's memory.
func ParseBulk(data []byte) (items []BulkItem, _ error) {
	for len(data) > 0 {
		if len(items) == MaxBulkGroups {
			return nil, errors.New("it has more than 256 groups")
		}
		var fields [3][]byte
		for i := range fields {
			length, n := binary.Uvarint(data)
			if n <= 0 || length > uint64(len(data)-n) {
				return nil, errors.New("it is cut short")
			}
			end := n + int(length)
			fields[i], data = data[n:end:end], data[end:]
		}
		items = append(items, BulkItem{call.Group{Function: string(fields[0]), Name: string(fields[1])}, fields[2]})
	}
	return items, nil
}

// WrittenLate is the Archive of an item that a restore has held, if the group has saved a write since its function was closed.
const WrittenLate = "late"
