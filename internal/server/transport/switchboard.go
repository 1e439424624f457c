package transport

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const switchboardMagic = "tagalong switchboard 1\n"

// A Switchboard says which links of a local cluster are cut. It is a file that every process maps into memory and
// consults for each frame, so a change is in force at once, and holds for nodes that are paused or not running.
//
// The file is the magic line, a line of tab-separated names, and one byte for each ordered pair of names.
type Switchboard struct {
	mapping []byte
	names   []string
	index   map[string]int
	cells   []byte
}

// CreateSwitchboard writes a switchboard for the named nodes with no link cut. Call it before they start.
func CreateSwitchboard(path string, names []string) error {
	content := []byte(switchboardMagic + strings.Join(names, "\t") + "\n")
	content = append(content, make([]byte, len(names)*len(names))...)
	// Truncating in place would crash a process that still maps an earlier file.
	if err := os.WriteFile(path+".new", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// OpenSwitchboard maps the file that CreateSwitchboard wrote.
func OpenSwitchboard(path string) (*Switchboard, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	rest, known := bytes.CutPrefix(mapping, []byte(switchboardMagic))
	line, cells, _ := bytes.Cut(rest, []byte("\n"))
	s := &Switchboard{mapping: mapping, names: strings.Split(string(line), "\t"), index: map[string]int{}, cells: cells}
	if !known || len(cells) != len(s.names)*len(s.names) {
		return nil, errors.Join(fmt.Errorf("%s is not a switchboard file", path), s.Close())
	}
	for i, name := range s.names {
		s.index[name] = i
	}
	return s, nil
}

// Close unmaps the file. Its cuts stay in force.
func (s *Switchboard) Close() error { return unix.Munmap(s.mapping) }

// Names lists the nodes, in the order of Set's indexes.
func (s *Switchboard) Names() []string { return slices.Clone(s.names) }

// Set replaces all cuts: frames vanish on the way from one node to another if cut says so.
func (s *Switchboard) Set(cut func(from, to int) bool) {
	for from := range s.names {
		row := s.cells[from*len(s.names):]
		for to := range s.names {
			var cell byte
			if cut(from, to) {
				cell = 1
			}
			if row[to] != cell { // leaves unchanged pages clean
				row[to] = cell
			}
		}
	}
}

// Partition replaces all cuts, and cuts each set off from all other nodes. With no sets it heals.
// If oneWay, only what a set sends is lost, and it still hears the nodes that are in no set.
func (s *Switchboard) Partition(sets [][]string, oneWay bool) error {
	side := make([]int, len(s.names))
	for i, set := range sets {
		for _, name := range set {
			node, ok := s.index[name]
			if !ok {
				return fmt.Errorf("no node is named %q", name)
			}
			if side[node] != 0 && side[node] != i+1 {
				return fmt.Errorf("node %q is in two sets", name)
			}
			side[node] = i + 1
		}
	}
	s.Set(func(from, to int) bool { return side[from] != side[to] && (!oneWay || side[from] != 0) })
	return nil
}

// IsCut reports whether frames from one node to another vanish.
func (s *Switchboard) IsCut(from, to string) bool { return *s.cell(from, to) != 0 }

// neverCut is the cell of a link that no switchboard covers.
var neverCut byte

func (s *Switchboard) cell(from, to string) *byte {
	if s == nil {
		return &neverCut
	}
	i, ok := s.index[from]
	j, ok2 := s.index[to]
	if !ok || !ok2 {
		return &neverCut
	}
	return &s.cells[i*len(s.names)+j]
}
