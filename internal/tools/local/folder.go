package local

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"tagalong/internal/server"
	"tagalong/internal/server/pki"
	"tagalong/internal/strictjson"
	"tagalong/internal/tools/city"
)

// DefaultCity is what a new folder gets when no city is given.
const DefaultCity = "near-demo"

const lockFile = "lock"

// folder is the path of a cluster's folder.
type folder string

func (f folder) path(parts ...string) string {
	return filepath.Join(append([]string{string(f)}, parts...)...)
}

// CacheDir is where the nodes of a cluster's folder keep compiled modules.
func CacheDir(dir string) string { return folder(dir).path(privateDir, "compiled") }

func (f folder) has(parts ...string) bool {
	_, err := os.Lstat(f.path(parts...))
	return err == nil
}

// lock claims the folder. The nodes inherit the lock, so it is free only when the last of them is gone.
func (f folder) lock(ctx context.Context) (*os.File, error) {
	for _, dir := range []string{privateDir, logsDir} {
		if err := os.MkdirAll(f.path(dir), 0o700); err != nil {
			return nil, err
		}
	}
	file, err := os.OpenFile(f.path(privateDir, lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := awaitRelease(ctx, func() error { return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }); err != nil {
		_ = file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("a cluster is already running in %s: stop it, or give another --dir", f)
		}
		return nil, fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	return file, nil
}

// abandoned reports whether the folder's nodes are gone. Its cluster.json then names ports that may be a stranger's.
func (f folder) abandoned() bool {
	file, err := os.Open(f.path(privateDir, lockFile))
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	return syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) == nil && syscall.Flock(int(file.Fd()), syscall.LOCK_UN) == nil
}

// chooseCity gives the city to run, and refuses one that doesn't fit what the folder holds.
func (f folder) chooseCity(given *city.City) (c *city.City, err error) {
	stored := &city.City{}
	if f.has(privateDir, cityFile) {
		if stored, err = city.Load(f.path(privateDir, cityFile)); err != nil {
			return nil, err
		}
	}
	switch {
	case given != nil:
		c = given
	case len(stored.Nodes) > 0:
		c = stored
	default:
		if c, err = city.Load(DefaultCity); err != nil {
			return nil, err
		}
	}
	for _, old := range stored.Nodes {
		if n, ok := c.Node(old.Name); !ok || n.Kind != old.Kind {
			return nil, fmt.Errorf("%s holds a cluster with the %s %s, which this city lacks: leave out --city to resume it, or give another --dir", f, old.Kind, old.Name)
		}
	}
	for _, n := range c.Nodes {
		if strings.EqualFold(n.Name, clusterFile) {
			return nil, fmt.Errorf("a node can't be named %s: the cluster's folder has a file of that name", n.Name)
		}
		// `fault wipe` deletes a node's folder, so it must never be one that somebody else made.
		if _, known := stored.Node(n.Name); !known && f.has(n.Name) {
			return nil, fmt.Errorf("%s is in the way of the new node's folder: move it, or give another --dir", f.path(n.Name))
		}
	}
	return c, c.Validate()
}

func (f folder) saveCity(c *city.City) error {
	return renameio.WriteFile(f.path(privateDir, cityFile), c.TOML(), 0o600)
}

func (f folder) secretsPath() string { return f.path(privateDir, "secrets.json") }

// secrets gives the folder's secrets. A new folder takes the given ones, or makes its own, and keeps its city's founding with them.
func (f folder) secrets(given *server.Secrets, founding func(pki.Root) (string, error)) (server.Secrets, error) {
	path := f.secretsPath()
	stored, err := ReadSecrets(path)
	switch {
	case err == nil && given != nil && given.EdgeJoinToken != stored.EdgeJoinToken:
		return stored, fmt.Errorf("%s belongs to a cluster with other secrets", f)
	case !errors.Is(err, fs.ErrNotExist):
		return stored, err
	case given != nil:
		stored = *given
	default:
		if stored, err = server.NewSecrets(); err != nil {
			return stored, err
		}
	}
	if stored.Founding, err = founding(stored.Authority.Root); err != nil {
		return stored, err
	}
	return stored, WriteSecrets(path, stored)
}

// ReadSecrets reads a file that WriteSecrets wrote.
func ReadSecrets(path string) (secrets server.Secrets, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return secrets, err
	}
	return ParseSecrets(path, text)
}

// ParseSecrets is ReadSecrets for a file that has been read.
func ParseSecrets(path string, text []byte) (secrets server.Secrets, err error) {
	if err := strictjson.Decode(text, &secrets); err != nil {
		return secrets, fmt.Errorf("%s is not a file of `tagalong secrets`: %w", path, err)
	}
	if secrets.AdminToken == "" {
		return secrets, fmt.Errorf("%s is not a file of `tagalong secrets`", path)
	}
	return secrets, nil
}

// WriteSecrets saves a cluster's secrets where only their owner can read them.
func WriteSecrets(path string, secrets server.Secrets) error {
	if err := writeJSON(path, secrets); err != nil {
		return err
	}
	return syncFolder(filepath.Dir(path))
}

// foundOnce founds the cluster unless this folder ever did. The mark lives outside the founder's own folder,
// so a wiped founder joins like any other node; no node runs before the mark is saved.
func (f folder) foundOnce(founder server.Config, secrets server.Secrets) error {
	if f.has(privateDir, "founded") {
		return nil
	}
	if err := server.Enroll(founder, secrets); err != nil { // as the others will be
		return err
	}
	if err := server.Found(founder, secrets); err != nil && !errors.Is(err, server.ErrFounded) {
		return err
	}
	if err := renameio.WriteFile(f.path(privateDir, "founded"), nil, 0o600); err != nil {
		return err
	}
	return syncFolder(f.path(privateDir))
}

func syncFolder(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(text, '\n'), 0o600, renameio.WithStaticPermissions(0o600), renameio.WithTempDir(filepath.Dir(path)))
}

// awaitRelease tries for a lock or a port for a moment, since the nodes of a supervisor that was just killed take one to go.
func awaitRelease(ctx context.Context, take func() error) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	return poll(ctx, take)
}

// poll repeats try until it succeeds, and gives its last error if ctx ends first.
func poll(ctx context.Context, try func() error) error {
	for wait := 5 * time.Millisecond; ; wait = min(2*wait, 100*time.Millisecond) {
		err := try()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(wait):
		}
	}
}
