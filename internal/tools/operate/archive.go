package operate

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"runtime"
	"strings"

	"github.com/klauspost/compress/zstd"

	"tagalong/client"
	"tagalong/internal/call"
)

// A backup is a tar file under zstd, whose checksum covers it. In order, it holds the manifest,
// modules/HASH, groups/FUNCTION/GROUP with both names percent-encoded, and a summary that shows it to be whole.
// Of several entries for one group the last counts. An empty one says that the group was deleted.
// deleted/FUNCTION/GROUP holds the message counts of a group that is to be restored as deleted.
const (
	backupFormat  = 3 // the formats differ only in that of their groups' archives
	manifestEntry = "manifest.json"
	summaryEntry  = "summary.json"
	modulesPrefix = "modules/"
	groupsPrefix  = "groups/"
	deletedPrefix = "deleted/"
)

// compressors keep up with a 10 Gbit/s link. Each takes tens of megabytes.
const compressors = 8

type manifest struct {
	Format    int                 `json:"tagalong_backup"`
	Functions []client.Deployment `json:"functions"`
	Players   client.Players      `json:"players"`
	switches
}

type archiveWriter struct {
	zstd *zstd.Encoder
	tar  *tar.Writer
}

func newArchiveWriter(w io.Writer) (*archiveWriter, error) {
	compressed, err := zstd.NewWriter(w, zstd.WithConcurrentBlocks(true), zstd.WithEncoderConcurrency(min(runtime.GOMAXPROCS(0), compressors)))
	if err != nil {
		return nil, err
	}
	return &archiveWriter{compressed, tar.NewWriter(compressed)}, nil
}

func (w *archiveWriter) put(name string, data []byte) error {
	if err := w.tar.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(data))}); err != nil {
		return err
	}
	_, err := w.tar.Write(data)
	return err
}

func (w *archiveWriter) putJSON(name string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return w.put(name, data)
}

func (w *archiveWriter) putGroup(prefix string, g call.Group, state []byte) error {
	return w.put(prefix+url.PathEscape(g.Function)+"/"+url.PathEscape(g.Name), state)
}

func (w *archiveWriter) close() error { return errors.Join(w.tar.Close(), w.zstd.Close()) }

// contents is all of a backup but its groups' archives.
type contents struct {
	manifest
	modules map[string][]byte
	groups  map[call.Group]int // the number of the entry that counts, from 1
	deleted map[call.Group][]byte
	summary Summary

	// A restore's check fills these in.
	receivers map[call.Group]bool // that messages wait for
	postponed map[string]bool     // functions of which some group has yet to get a migration
	ahead     map[string]uint64   // those of which some group has had one that the code lacks, with the latest such writer
}

// readArchive visits every group entry of a backup, and fails unless the backup is whole.
func readArchive(r io.Reader, visit func(c *contents, entry int, g call.Group, state []byte) error) (*contents, error) {
	plain, err := zstd.NewReader(r)
	if err != nil {
		return nil, err
	}
	defer plain.Close()
	damaged := func(err error) error { return fmt.Errorf("the backup is damaged, or is no backup: %w", err) }
	c, entry := &contents{
		modules: map[string][]byte{}, groups: map[call.Group]int{}, deleted: map[call.Group][]byte{},
		receivers: map[call.Group]bool{}, postponed: map[string]bool{}, ahead: map[string]uint64{},
	}, 0
	for entries := tar.NewReader(plain); ; {
		name, data, err := nextEntry(entries)
		if err == io.EOF {
			break
		}
		if err == nil {
			err = c.take(name, data)
		}
		if err != nil {
			return nil, damaged(err)
		}
		if c.Format < 1 || c.Format > backupFormat {
			return nil, fmt.Errorf("the backup has format %d, and this tagalong reads formats 1 to %d", c.Format, backupFormat)
		}
		if path, ok := strings.CutPrefix(name, groupsPrefix); ok {
			g, err := parseGroup(path)
			if err != nil {
				return nil, damaged(err)
			}
			entry++
			if c.groups[g] = entry; len(data) == 0 {
				delete(c.groups, g)
			}
			if err := visit(c, entry, g, data); err != nil {
				return nil, err
			}
		}
	}
	if _, err := io.Copy(io.Discard, plain); err != nil { // the checksum comes last
		return nil, damaged(err)
	}
	if c.summary.Ended.IsZero() || c.summary.Groups != int64(len(c.groups)) {
		return nil, damaged(errors.New("it is incomplete"))
	}
	return c, nil
}

func nextEntry(entries *tar.Reader) (name string, data []byte, err error) {
	header, err := entries.Next()
	if err != nil {
		return "", nil, err
	}
	const trusted = 1 << 20 // a damaged size must not be able to take memory
	buffer := bytes.NewBuffer(make([]byte, 0, min(header.Size, trusted)+bytes.MinRead))
	_, err = buffer.ReadFrom(entries)
	return header.Name, buffer.Bytes(), err
}

func (c *contents) take(name string, data []byte) error {
	switch hash, isModule := strings.CutPrefix(name, modulesPrefix); {
	case name == manifestEntry:
		return json.Unmarshal(data, &c.manifest)
	case c.Format == 0:
		return errors.New("it has no manifest")
	case name == summaryEntry:
		return json.Unmarshal(data, &c.summary)
	case isModule:
		c.modules[hash] = data
	case strings.HasPrefix(name, deletedPrefix):
		g, err := parseGroup(name[len(deletedPrefix):])
		c.deleted[g] = data
		return err
	}
	return nil
}

func parseGroup(path string) (g call.Group, err error) {
	function, name, _ := strings.Cut(path, "/")
	if g.Function, err = url.PathUnescape(function); err == nil {
		g.Name, err = url.PathUnescape(name)
	}
	return g, err
}

// IsBackup reports whether a file begins as a backup does.
func IsBackup(r io.Reader) bool {
	plain, err := zstd.NewReader(r)
	if err != nil {
		return false
	}
	defer plain.Close()
	entries := tar.NewReader(plain)
	first, err := entries.Next()
	var m struct {
		Format int `json:"tagalong_backup"`
	}
	return err == nil && first.Name == manifestEntry && json.NewDecoder(entries).Decode(&m) == nil && m.Format > 0
}

// IsPartialBackup reports whether a file is a backup that says it lacks some groups.
func IsPartialBackup(r io.Reader) bool {
	c, err := readArchive(r, func(*contents, int, call.Group, []byte) error { return nil })
	return err == nil && c.summary.Partial()
}

// SavedGroup gives one group's archive from a backup, which must be sound.
func SavedGroup(r io.Reader, group call.Group) (last []byte, _ error) {
	c, err := readArchive(r, func(_ *contents, _ int, g call.Group, state []byte) error {
		if g == group {
			last = state
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if _, deleted := c.deleted[group]; deleted {
		return nil, fmt.Errorf("the backup has %q as deleted", group)
	} else if len(last) == 0 {
		return nil, fmt.Errorf("the backup has no group %q", group)
	}
	return last, nil
}
