package hostjson

import (
	"bytes"
	"embed"
	"path"
)

//go:embed shape.go guest
var source embed.FS

// GuestFiles gives the files, by name, that put the host in front of a toolchain's package encoding/json.
func GuestFiles() map[string][]byte {
	files := map[string][]byte{}
	for _, name := range []string{"shape.go", "guest/describe.go", "guest/convert.go", "guest/methods.go"} {
		text, _ := source.ReadFile(name)
		files[path.Base(name)] = bytes.Replace(text, []byte("package hostjson"), []byte("package json"), 1)
	}
	return files
}
