package sandbox

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tagalong/internal/sandbox/memory"
)

const sumsFile = "checksums"

// sealed is a folder with a checksum for each file. Whatever is read from it is checked as it is read, since it may change at any time.
type sealed struct {
	dir  string
	sums map[string]uint32
}

func save(dir, name string, contents []byte) error {
	file, err := os.OpenFile(filepath.Join(dir, name), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o400)
	if err != nil {
		return err
	}
	return errors.Join(memory.Save(file, bytes.NewReader(contents)), file.Close())
}

func seal(dir string) error {
	files, err := sealedFiles(dir)
	sums := map[string]uint32{}
	for _, name := range files {
		sum, failure := checksum(filepath.Join(dir, name), discard)
		sums[name], err = sum, errors.Join(err, failure)
	}
	text, failure := json.Marshal(sums)
	return errors.Join(err, failure, save(dir, sumsFile, text))
}

func openSealed(dir string) (sealed, error) {
	folder := sealed{dir: dir}
	text, err := os.ReadFile(filepath.Join(dir, sumsFile))
	if err != nil {
		return folder, err
	}
	return folder, json.Unmarshal(text, &folder.sums)
}

// verify checks all of a sealed folder.
func verify(dir string) error {
	folder, err := openSealed(dir)
	return errors.Join(err, folder.verify(""))
}

// verify checks the files whose names have a prefix.
func (s sealed) verify(prefix string) (err error) {
	for name := range s.sums {
		if strings.HasPrefix(name, prefix) {
			err = errors.Join(err, s.read(name, discard))
		}
	}
	return err
}

// read fails if what it gave was not the file's whole contents as they were sealed.
func (s sealed) read(name string, take func(io.Reader) error) error {
	path := filepath.Join(s.dir, name)
	sum, err := checksum(path, take)
	if want, listed := s.sums[name]; err == nil && (!listed || sum != want) {
		return fmt.Errorf("%s is damaged", path)
	}
	return err
}

func (s sealed) bytes(name string) (contents []byte, _ error) {
	err := s.read(name, func(r io.Reader) (err error) {
		contents, err = io.ReadAll(r)
		return err
	})
	return contents, err
}

func (s sealed) decode(name string, into any) error {
	text, err := s.bytes(name)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

// copy gives a file's contents in one that has no name, so that nobody can change it.
func (s sealed) copy(name string) (*os.File, error) {
	file, err := namelessFile()
	if err != nil {
		return nil, err
	}
	if err := s.read(name, func(r io.Reader) error { return memory.Save(file, r) }); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func checksum(path string, take func(io.Reader) error) (uint32, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	sum := crc32.NewIEEE()
	err = take(io.TeeReader(file, sum))
	return sum.Sum32(), errors.Join(err, file.Close())
}

func discard(r io.Reader) error {
	_, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, r, make([]byte, 128<<10)) // Discard would bring a small one
	return err
}

// sealedFiles leaves out an image's native folder, which has a seal of its own.
func sealedFiles(dir string) (files []string, err error) {
	err = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case name == nativeDir:
			return fs.SkipDir
		case err == nil && !entry.IsDir() && name != sumsFile:
			files = append(files, name)
		}
		return err
	})
	return files, err
}
