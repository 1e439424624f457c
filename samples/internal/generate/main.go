// Command generate rebuilds module.wasm.gz. Run it with `go generate ./samples`.
package main

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log"
	"os"

	"tagalong/samples/internal/recipe"
)

func main() {
	if err := generate(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func generate(ctx context.Context) error {
	module, err := recipe.Build(ctx)
	if err != nil {
		return err
	}
	toolchain, sum, err := recipe.Inputs(ctx)
	if err != nil {
		return err
	}
	var out bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&out, gzip.BestCompression)
	writer.Name, writer.Comment = fmt.Sprintf("%x", sha256.Sum256(module)), sum+" "+toolchain
	_, err = writer.Write(module)
	if err = errors.Join(err, writer.Close()); err != nil {
		return err
	}
	return os.WriteFile("module.wasm.gz", out.Bytes(), 0o644)
}
