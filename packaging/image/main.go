// Command image packs Linux builds of tagalong into one archive of an OCI image layout. It needs no daemon, registry or base image.
//
// It is a module of its own, to keep its library out of the product's.
package main

import (
	"bytes"
	"debug/buildinfo"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

const (
	program    = "usr/local/bin/tagalong"
	dataFolder = "var/lib/tagalong"
	user       = 65532 // the usual number of an image's user that isn't root
)

func main() {
	var r release
	flag.StringVar(&r.version, "version", "latest", "the image's tag")
	flag.StringVar(&r.commit, "commit", "", "the commit that the programs were built from")
	out := flag.String("o", "tagalong-image.tar", "the archive to write")
	flag.Parse()
	if err := r.write(*out, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "image:", err)
		os.Exit(1)
	}
}

type release struct{ version, commit string }

func (r release) write(out string, programs []string) error {
	if len(programs) == 0 {
		return errors.New("name a build of tagalong for each architecture")
	}
	var index v1.ImageIndex = empty.Index
	for _, path := range programs {
		platform, err := platformOf(path)
		if err != nil {
			return err
		}
		image, err := r.image(path, platform)
		if err != nil {
			return err
		}
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: &platform}})
	}
	dir, err := os.MkdirTemp("", "image")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	names := map[string]string{"org.opencontainers.image.ref.name": r.version, "io.containerd.image.name": "localhost/tagalong:" + r.version}
	if _, err := layout.Write(dir, mutate.AppendManifests(empty.Index, mutate.IndexAddendum{Add: index, Descriptor: v1.Descriptor{Annotations: names}})); err != nil {
		return err
	}
	entries, err := entriesOf(os.DirFS(dir))
	if err != nil {
		return err
	}
	archive, err := pack(entries)
	if err != nil {
		return err
	}
	return os.WriteFile(out, archive, 0o644)
}

// platformOf refuses a program that could not run with no other file beside it.
func platformOf(path string) (v1.Platform, error) {
	info, err := buildinfo.ReadFile(path)
	if err != nil {
		return v1.Platform{}, err
	}
	settings := map[string]string{}
	for _, s := range info.Settings {
		settings[s.Key] = s.Value
	}
	if settings["GOOS"] != "linux" || settings["CGO_ENABLED"] != "0" {
		return v1.Platform{}, fmt.Errorf("%s can't run in the image: build it with GOOS=linux CGO_ENABLED=0", path)
	}
	return v1.Platform{OS: "linux", Architecture: settings["GOARCH"]}, nil
}

func (r release) image(path string, platform v1.Platform) (v1.Image, error) {
	binary, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	files, err := pack(slices.Concat(
		folders(0o755, 0, "etc", "etc/ssl", "etc/ssl/certs", "usr", "usr/local", "usr/local/bin", "var", "var/lib"),
		folders(0o1777, 0, "tmp"), folders(0o700, user, dataFolder),
		// A node fetches its login service's keys over HTTPS.
		[]entry{file(0o755, program, binary), file(0o644, "etc/ssl/certs/ca-certificates.crt", rootCertificates())},
	))
	if err != nil {
		return nil, err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(files)), nil },
		tarball.WithMediaType(types.OCILayer), tarball.WithCompressedCaching)
	if err != nil {
		return nil, err
	}
	base, err := mutate.ConfigFile(mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON), &v1.ConfigFile{
		OS: platform.OS, Architecture: platform.Architecture, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{"/" + program}, Env: []string{"PATH=/usr/local/bin"}, User: fmt.Sprintf("%d:%[1]d", user),
			WorkingDir: "/" + dataFolder, Volumes: map[string]struct{}{"/" + dataFolder: {}},
			ExposedPorts: map[string]struct{}{"7400/tcp": {}, "7480/tcp": {}},
			Labels:       map[string]string{"org.opencontainers.image.version": r.version, "org.opencontainers.image.revision": r.commit},
		},
	})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(base, layer)
}

// rootCertificates are Mozilla's, but for those that it trusts only within limits which a file can't state.
func rootCertificates() (file []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			file = append(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return file
}
