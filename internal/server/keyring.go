package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"tagalong/internal/member"
	"tagalong/internal/server/pki"
)

const credentialsVersion = 2 // version 1 had no checksum

// credentials are what a node keeps beside its store. They outlive a store that is set aside.
type credentials struct {
	Version   int            `json:"version"`
	Identity  pki.Identity   `json:"identity"`
	Authority *pki.Authority `json:"authority,omitempty"` // on regionals only
	Trust     pki.Trust      `json:"trust"`
	// HadStore stays set when the store is set aside, so that the folder can't found its cluster a second time.
	HadStore bool `json:"had_store,omitempty"`
	// Disks are the IDs of those whose place the folder may take (title.go).
	Disks []uint64 `json:"disks,omitempty"`
	// Birth is that of the folder's lock when the root last counted it. A copy of the folder has another.
	Birth uint64 `json:"birth,omitempty"`
	// WentBack is set while the folder is known to have been put back, and Stamp once a loss has been accepted (wentback.go).
	WentBack bool   `json:"went_back,omitempty"`
	Stamp    string `json:"stamp,omitempty"`
	// StampedAt is in Unix milliseconds.
	StampedAt int64 `json:"stamped_at,omitempty"`
	// SeedNames are the names of the seeds that were given by address alone.
	SeedNames map[string]string `json:"seed_names,omitempty"`
}

// keyring holds a node's current credentials, for any goroutine.
type keyring struct {
	path    string
	current atomic.Pointer[credentials] // never changed in place
	saving  sync.Mutex
	saved   atomic.Pointer[credentials] // with which the node would restart
}

func newKeyring(f *folder, c credentials) (*keyring, error) {
	k := &keyring{path: f.credentials()}
	c.Version = credentialsVersion
	k.current.Store(&c)
	return k, k.save()
}

// loadKeyring fails with fs.ErrNotExist if the folder has no credentials.
func loadKeyring(f *folder) (*keyring, pki.Holder, error) {
	k := &keyring{path: f.credentials()}
	text, err := os.ReadFile(k.path)
	if err != nil {
		return nil, pki.Holder{}, err
	}
	var c credentials
	var holder pki.Holder
	if err = json.Unmarshal(text, &c); err == nil {
		err = verifyChecksum(text, c.Version != 1)
	}
	if err == nil {
		if c.Version > credentialsVersion {
			return nil, holder, fmt.Errorf("%s is from a newer tagalong", k.path)
		}
		holder, err = c.Identity.Holder()
	}
	if err != nil {
		return nil, holder, fmt.Errorf("%s is %w (%v): delete it, and start the node with a join token", k.path, errDamagedCredentials, err)
	}
	if c.Version < credentialsVersion {
		k, err = newKeyring(f, c)
		return k, holder, err
	}
	k.current.Store(&c)
	k.saved.Store(&c)
	return k, holder, nil
}

var errDamagedCredentials = errors.New("damaged")

// loadKeyringOf is loadKeyring for a folder that must be the given node's.
func loadKeyringOf(f *folder, self member.Profile) (*keyring, error) {
	k, holder, err := loadKeyring(f)
	if err == nil && (holder.Name != self.Name || holder.Kind != self.Kind) {
		err = fmt.Errorf("%s belongs to the %s %q, not to the %s %q", f.dir, holder.Kind, holder.Name, self.Kind, self.Name)
	}
	return k, err
}

func (k *keyring) get() *credentials { return k.current.Load() }

// change alters the credentials in memory. edit gets a shallow copy, and may be called again.
func (k *keyring) change(edit func(*credentials)) {
	for {
		old := k.get()
		next := *old
		edit(&next)
		if k.current.CompareAndSwap(old, &next) {
			return
		}
	}
}

func (k *keyring) trust(news pki.Trust) {
	k.change(func(c *credentials) { c.Trust = c.Trust.Merge(news) })
}

func (k *keyring) save() error {
	k.saving.Lock()
	defer k.saving.Unlock()
	c := k.get()
	if _, err := c.Identity.Holder(); err != nil {
		return err
	}
	text, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	if err := writePrivate(k.path, withChecksum(text)); err != nil {
		return err
	}
	k.saved.Store(c)
	return nil
}

// Identity and Admits make a keyring the transport's Credentials.

func (k *keyring) Identity() pki.Identity { return k.get().Identity }

func (k *keyring) Admits(holder pki.Holder) error {
	own := k.get()
	if holder.Founding != own.Identity.Founding() {
		return fmt.Errorf("%q belongs to another cluster, which was founded from the same secrets", holder.Name)
	}
	return own.Trust.Admits(holder)
}
