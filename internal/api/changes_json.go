package api

import (
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/segmentio/encoding/json"

	"tagalong/internal/service"
)

// pageJSON gives what encoding/json would. That makes an encoder for each key and value, and then parses what it wrote.
func pageJSON(page service.ChangePage) []byte {
	changes, size := page.Changes, 512
	for _, c := range changes {
		size += 192
		for _, k := range c.Keys {
			if size += 32 + len(k.Key); k.Value != nil {
				size += escapedBytes(string(*k.Value))
			}
		}
	}
	const opening = `{"changes":`
	page.Changes = nil
	rest := mustJSON(page)[len(opening+"null"):]
	out := appendList(append(make([]byte, 0, size), opening...), changes, appendChange)
	return append(append(out, rest...), '\n')
}

// escapedBytes is about how long a text is in JSON. It counts the escapes of a long one, or the buffer would be copied many times as it grew.
func escapedBytes(text string) int {
	size := len(text) * 5 / 4
	if len(text) > 64<<10 {
		for i := range len(text) {
			if b := text[i]; b < ' ' || b == '<' || b == '>' || b == '&' {
				size += len("u0000")
			}
		}
	}
	return size
}

func appendList[T any](out []byte, items []T, appendItem func([]byte, *T) []byte) []byte {
	out = append(out, '[')
	for i := range items {
		if i > 0 {
			out = append(out, ',')
		}
		out = appendItem(out, &items[i])
	}
	return append(out, ']')
}

func appendChange(out []byte, c *service.Change) []byte {
	out = appendString(out, `{"group":`, c.Group)
	out = strconv.AppendUint(append(out, `,"version":`...), c.Version, 10)
	out = appendTime(out, `,"time":`, c.Time)
	if c.Method != "" {
		out = appendString(out, `,"method":`, c.Method)
	}
	if c.Caller != "" {
		out = appendString(out, `,"caller":`, c.Caller)
	}
	out = strconv.AppendUint(append(out, `,"function_version":`...), c.FunctionVersion, 10)
	out = appendFlag(out, `,"staged":`, c.Staged)
	out = appendList(append(out, `,"keys":`...), c.Keys, appendKey)
	out = appendFlag(out, `,"gap":`, c.Gap)
	out = appendFlag(out, `,"reset":`, c.Reset)
	return append(appendFlag(out, `,"partial":`, c.Partial), '}')
}

func appendKey(out []byte, k *service.Key) []byte {
	out = appendText(out, `{"key":`, k.Key)
	if k.Value != nil {
		out = appendText(out, `,"value":`, *k.Value)
	}
	if k.Count != nil {
		out = strconv.AppendInt(append(out, `,"count":`...), *k.Count, 10)
	}
	if !k.Expires.IsZero() {
		out = appendTime(out, `,"expires":`, k.Expires)
	}
	return append(appendFlag(out, `,"deleted":`, k.Deleted), '}')
}

func appendText(out []byte, field string, text service.Text) []byte {
	if !utf8.ValidString(string(text)) {
		return append(append(out, field...), mustJSON(text)...)
	}
	return appendString(out, field, string(text))
}

func appendString(out []byte, field, text string) []byte {
	return json.AppendEscape(append(out, field...), text, json.EscapeHTML)
}

func appendTime(out []byte, field string, t time.Time) []byte {
	return append(t.AppendFormat(append(append(out, field...), '"'), time.RFC3339Nano), '"')
}

func appendFlag(out []byte, field string, set bool) []byte {
	if set {
		return append(append(out, field...), "true"...)
	}
	return out
}
