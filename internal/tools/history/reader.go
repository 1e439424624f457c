package history

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/klauspost/compress/zstd"
	"github.com/segmentio/encoding/json"
)

// MaxLineBytes bounds a record. It has room for the largest argument and result.
const MaxLineBytes = 64 << 20

// ErrBrokenOff says that a history ends in the middle of a record, as when its recorder was killed. All before that have been visited.
var ErrBrokenOff = errors.New("its json breaks off")

// Lines visits each record of the history at path, undecoded, with its line number. A line is valid only during its visit.
func Lines(path string, visit func(number int, line []byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	var source io.Reader = file
	if strings.HasSuffix(path, CompressedSuffix) {
		unpacker, err := zstd.NewReader(file)
		if err != nil {
			return err
		}
		defer unpacker.Close()
		source = unpacker
	}
	scanner := bufio.NewScanner(source)
	scanner.Buffer(make([]byte, 1<<20), MaxLineBytes)
	scanner.Split(wholeLines)
	opened := false
	for number := 1; scanner.Scan(); number++ {
		line := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		if len(line) == 0 {
			continue
		}
		if !opened {
			var first Record
			if json.Unmarshal(line, &first) != nil || first.Header == nil {
				return fmt.Errorf("%s is not a history: it doesn't begin with a header", path)
			}
			opened = true
		}
		if err := visit(number, line); err != nil {
			return err
		}
	}
	if err := scanner.Err(); errors.Is(err, io.ErrUnexpectedEOF) && opened {
		return fmt.Errorf("read %s: %w", path, ErrBrokenOff)
	} else if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if !opened {
		return fmt.Errorf("%s is not a history: it is empty", path)
	}
	return nil
}

// wholeLines is bufio.ScanLines, but takes a last line with no end only if its record is whole.
func wholeLines(data []byte, atEOF bool) (int, []byte, error) {
	if rest := bytes.TrimSpace(data); atEOF && bytes.IndexByte(data, '\n') < 0 && bytes.HasPrefix(rest, []byte("{")) && !json.Valid(rest) {
		return 0, nil, io.ErrUnexpectedEOF
	}
	return bufio.ScanLines(data, atEOF)
}

// Decode parses one line. The record points into the line.
func Decode(line []byte) (Record, error) {
	var r Record
	rest, err := json.Parse(line, &r, json.ZeroCopy)
	switch {
	case err != nil:
	case len(rest) > 0:
		err = errors.New("text follows the record")
	case r.Header != nil && r.Header.Format != Format:
		err = fmt.Errorf("the history has format %d, and this program reads format %d", r.Header.Format, Format)
	case r.Op != nil && r.Op.End < r.Op.Start:
		err = errors.New("the operation ends before it starts")
	case r.Op != nil && (r.Op.Group == "" || r.Op.Method == ""):
		err = errors.New("the operation lacks a group or a method")
	case r == Record{}:
		err = errors.New("the record is of no known kind")
	}
	return r, err
}

// PeekGroup finds an Op's group without decoding its line, if the line is laid out as Writer does it.
func PeekGroup(line []byte) (name []byte, ok bool) {
	rest, isOp := bytes.CutPrefix(line, []byte(`{"op":{"group":"`))
	name, _, closed := bytes.Cut(rest, []byte(`"`))
	return name, isOp && closed && bytes.IndexByte(name, '\\') < 0
}
