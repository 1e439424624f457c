package players

import (
	"encoding/json"
	"time"
)

// A File outlasts the node's process.
type File interface {
	Read() ([]byte, error)
	Write([]byte) error
}

// fetched is one answer of the login service. The last is saved, so that a node can start while that is out of reach.
type fetched struct {
	URL  string          `json:"url"`
	At   time.Time       `json:"at"`
	Keys json.RawMessage `json:"keys"`
}

// lastFetched reports false if the file holds nothing from that URL.
func lastFetched(from File, url string) (f fetched, ok bool) {
	if from == nil {
		return f, false
	}
	text, err := from.Read()
	ok = err == nil && json.Unmarshal(text, &f) == nil && f.URL == url
	return f, ok
}

func (f fetched) save(to File) error {
	text, err := json.Marshal(f)
	if to == nil || err != nil {
		return err
	}
	return to.Write(text)
}
