package trials

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
)

// A serial is encoded as how often it has been.
type serial int

func (s *serial) MarshalJSON() ([]byte, error) {
	*s++
	return strconv.AppendInt(nil, int64(*s), 10), nil
}

// Serials encodes a serial before each of some values that the host declines.
func Serials() (all string) {
	type hidden struct{ n int }
	type gift struct {
		Gift hidden `json:",omitzero"`
	}
	many := map[int]gift{}
	for i := range 9 {
		many[i] = gift{hidden{i}}
	}
	var deep any
	for range 120 {
		deep = struct{ Next any }{deep}
	}
	for _, declined := range []any{gift{hidden{1}}, many, deep} {
		text, err := json.Marshal([]any{new(serial), declined, new(serial)})
		all += fmt.Sprintln(string(text), err)
	}
	return all
}

type job struct{ Scratch []byte }

const jobs, scratchBytes = 500, 256 << 10

// DropEach hangs twice a call's memory on values that it decodes one by one, and keeps few of them.
func DropEach() error {
	var all [jobs]*job
	for i := range all {
		if err := json.Unmarshal([]byte(`{}`), &all[i]); err != nil {
			return err
		}
	}
	work(all[:])
	return nil
}

// DropParts is DropEach for the parts of one text.
func DropParts() error {
	var all []*job
	err := json.Unmarshal([]byte("["+strings.Repeat("{},", jobs)+"{}]"), &all)
	work(all)
	return err
}

func work(all []*job) {
	for i := range all {
		if all[i].Scratch = make([]byte, scratchBytes); i%100 != 0 {
			all[i] = nil
		}
	}
}

// DropTexts makes more garbage than a call has memory, and all of it within Marshal.
func DropTexts() (err error) {
	var value any = strings.Repeat("x", 1<<20)
	for i := 0; i < 80 && err == nil; i++ {
		_, err = json.Marshal(value)
	}
	return err
}

// DropLists is DropParts for slices of several lengths.
func DropLists() error {
	var all [][]job
	err := json.Unmarshal([]byte("["+strings.Repeat("[{}],[{},{}],", jobs/2)+"[{}]]"), &all)
	for i := range all {
		if all[i][0].Scratch = make([]byte, scratchBytes); i%100 != 0 {
			all[i] = nil
		}
	}
	return err
}

// KeepNames keeps a short string from each of many long texts.
func KeepNames(texts int) ([]byte, error) {
	var names []string
	text := []byte(`{"Name":"n","Body":"` + strings.Repeat("x", 1<<20) + `"}`)
	for range texts {
		var letter struct{ Name, Body string }
		if err := json.Unmarshal(text, &letter); err != nil {
			return nil, err
		}
		names = append(names, letter.Name)
	}
	return []byte(strings.Join(names, "")), nil
}
