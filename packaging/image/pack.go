package main

import (
	"archive/tar"
	"bytes"
	"io/fs"
)

// entry is a part of an archive. It has no time, so the same programs give the same image.
type entry struct {
	tar.Header
	content []byte
}

func file(mode int64, name string, content []byte) entry {
	return entry{tar.Header{Typeflag: tar.TypeReg, Name: name, Mode: mode, Size: int64(len(content))}, content}
}

func folders(mode int64, owner int, names ...string) (entries []entry) {
	for _, name := range names {
		entries = append(entries, entry{Header: tar.Header{Typeflag: tar.TypeDir, Name: name + "/", Mode: mode, Uid: owner, Gid: owner}})
	}
	return entries
}

func entriesOf(tree fs.FS) (entries []entry, _ error) {
	err := fs.WalkDir(tree, ".", func(name string, d fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		if d.IsDir() {
			entries = append(entries, folders(0o755, 0, name)...)
			return nil
		}
		content, err := fs.ReadFile(tree, name)
		entries = append(entries, file(0o644, name, content))
		return err
	})
	return entries, err
}

func pack(entries []entry) ([]byte, error) {
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	for _, e := range entries {
		if err := w.WriteHeader(&e.Header); err != nil {
			return nil, err
		}
		if _, err := w.Write(e.content); err != nil {
			return nil, err
		}
	}
	err := w.Close()
	return archive.Bytes(), err
}
