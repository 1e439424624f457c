package catalog

import (
	"fmt"
	"slices"

	"tagalong/internal/env"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/wire"
)

// Stored is a stopped node's copy.
type Stored struct {
	Version   uint64
	Functions map[string][]function.Deployment
	settings  map[string][]byte
	names     map[member.ID]string
}

// ReadStored reads it from that node's disk.
func ReadStored(disk env.Reader) Stored {
	s := Stored{Functions: map[string][]function.Deployment{}, settings: map[string][]byte{}, names: map[member.ID]string{}}
	for _, e := range storedEntries(disk) {
		var d function.Deployment
		var m member.Member
		switch s.Version = max(s.Version, e.Version); {
		case e.Name[:1] == functionNames && fromJSON(e.Value, &d):
			s.Functions[d.Name] = function.Append(s.Functions[d.Name], d)
		case e.Name[:1] == memberNames && fromJSON(e.Value, &m):
			s.names[m.ID] = m.Name
		case e.Name[:1] == settingNames:
			s.settings[e.Name[1:]] = e.Value
		}
	}
	return s
}

// storedEntries gives them by name, and so a function's in the order of its versions.
func storedEntries(disk env.Reader) (stored []entry) {
	disk.Scan(keyspace.Catalog.Start(), keyspace.Catalog.End(), func(_, value []byte) bool {
		stored = append(stored, entry{})
		wire.MustDecode(slices.Clone(value), &stored[len(stored)-1])
		return true
	})
	return stored
}

// Setting gives a setting's value.
func (s *Stored) Setting(name string) []byte { return s.settings[name] }

// NameOf gives a node's.
func (s *Stored) NameOf(node member.ID) string {
	if name, known := s.names[node]; known {
		return name
	}
	return fmt.Sprintf("node %08x", node)
}
