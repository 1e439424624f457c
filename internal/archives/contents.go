package archives

import (
	"errors"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"tagalong/internal/service"
	"tagalong/internal/strictjson"
)

// ParseContents reads a dump that someone has edited.
func ParseContents(text []byte) (service.Contents, error) {
	var dump struct {
		service.Contents
		Keys []typedKey `json:"keys"`
	}
	err := strictjson.Decode(text, &dump)
	if dump.Keys != nil {
		dump.Contents.Keys = make([]service.Key, len(dump.Keys))
	}
	for i, k := range dump.Keys {
		dump.Contents.Keys[i] = service.Key(k)
	}
	return dump.Contents, err
}

// A typedKey must be named, since the empty key is a key too.
type typedKey service.Key

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (k *typedKey) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	var entry struct {
		service.Key
		Name *service.Text `json:"key"`
	}
	if err := json.UnmarshalDecode(decoder, &entry); err != nil {
		return err
	}
	if entry.Name == nil {
		return errors.New(`the entry has no "key"`)
	}
	*k = typedKey(entry.Key)
	k.Key = *entry.Name
	return nil
}
