package service

import (
	"bytes"
	"encoding/json"
	"fmt"
	"time"
	"unicode/utf8"

	"tagalong/internal/call"
)

// Contents is a group's state as people read and edit it.
type Contents struct {
	Consistency call.Level `json:"consistency,omitempty"`
	Version     uint64     `json:"version"`
	// FunctionVersion last wrote the group. If it isn't the current one, the keys are yet to be migrated.
	// Zero is code that the cluster never had. It is nil if nothing has written the group.
	FunctionVersion *uint64 `json:"function_version,omitempty"`
	// Migrations are the named steps that the keys have had.
	Migrations []string `json:"migrations,omitzero"`
	Keys       []Key    `json:"keys,omitzero"`
	Timers     []Timer  `json:"timers,omitzero"`
}

// Key is a value or a counter, or in a Change the end of one.
type Key struct {
	Key     Text      `json:"key"`
	Value   *Text     `json:"value,omitempty"`
	Count   *int64    `json:"count,omitempty"`
	Expires time.Time `json:"expires,omitzero"`
	Deleted bool      `json:"deleted,omitempty"`
}

// Timer is a call that a group has asked for.
type Timer struct {
	Name     Text      `json:"name"`
	Method   string    `json:"method"`
	Argument Text      `json:"argument"`
	At       time.Time `json:"at"`
	EveryMs  int64     `json:"every_ms,omitempty"`
}

// Text is any bytes. In JSON it is a string, or {"base64": ...} where a string would mangle it.
type Text string

type encodedText struct {
	Base64 []byte `json:"base64"`
}

// MarshalJSON implements json.Marshaler.
func (t Text) MarshalJSON() ([]byte, error) {
	if !utf8.ValidString(string(t)) {
		return json.Marshal(encodedText{[]byte(t)})
	}
	var out bytes.Buffer
	encoder := json.NewEncoder(&out)
	encoder.SetEscapeHTML(false) // which is for the outer encoder to decide
	err := encoder.Encode(string(t))
	return out.Bytes(), err
}

// UnmarshalJSON implements json.Unmarshaler.
func (t *Text) UnmarshalJSON(data []byte) error {
	if data[0] == '"' {
		return json.Unmarshal(data, (*string)(t))
	}
	var encoded encodedText
	if json.Unmarshal(data, &encoded) != nil || encoded.Base64 == nil {
		return fmt.Errorf(`%.60q is neither a string nor {"base64": "..."}`, data)
	}
	*t = Text(encoded.Base64)
	return nil
}
