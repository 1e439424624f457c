package server

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"tagalong/internal/member"
	"tagalong/internal/server/pki"
)

// Secrets are what a cluster starts with. Its operator keeps them: no node stores a token, and only regionals the authority.
type Secrets struct {
	AdminToken        string        `json:"admin_token"`
	EdgeJoinToken     string        `json:"edge_join_token"`
	RegionalJoinToken string        `json:"regional_join_token"`
	Authority         pki.Authority `json:"authority"`
	// Founding is set only in a test city's own copy, which enrolls its nodes. See pki.Holder.
	Founding string `json:"founding,omitempty"`
	// Stamp is likewise for the nodes that a test city enrolls after a loss has been accepted. See AcceptLoss.
	Stamp string `json:"-"`
}

// NewSecrets makes the secrets of a new cluster.
func NewSecrets() (Secrets, error) {
	authority, err := pki.NewAuthority()
	return Secrets{
		AdminToken:        pki.NewToken(pki.Admin, authority.Root),
		EdgeJoinToken:     pki.NewToken(pki.EdgeJoin, authority.Root),
		RegionalJoinToken: pki.NewToken(pki.RegionalJoin, authority.Root),
		Authority:         authority,
	}, err
}

// Enroll gives the node's folder its credentials, unless it has them, without asking any other node.
// They name the secrets' Founding, so the founder must be enrolled too, before it founds.
func Enroll(cfg Config, secrets Secrets) error {
	if err := cfg.complete(); err != nil {
		return err
	}
	f, err := lockFolder(cfg.DataDir)
	if err != nil {
		return err
	}
	defer f.unlock()
	_, err = secrets.enroll(f, cfg.Self, secrets.Founding)
	return err
}

func (s Secrets) enroll(f *folder, self member.Profile, founding string) (*keyring, error) {
	k, err := loadKeyringOf(f, self)
	if err == nil && !bytes.Equal(k.Identity().Root, s.Authority.Root) {
		return nil, fmt.Errorf("%s belongs to another cluster", f.dir)
	}
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errDamagedCredentials) {
		return k, err
	}
	c := credentials{Stamp: s.Stamp, Trust: pki.Trust{Tokens: map[pki.TokenUse]pki.Token{
		pki.Admin:        {Hash: pki.HashToken(s.AdminToken)},
		pki.EdgeJoin:     {Hash: pki.HashToken(s.EdgeJoinToken)},
		pki.RegionalJoin: {Hash: pki.HashToken(s.RegionalJoinToken)},
	}}}
	if self.Kind == member.Regional {
		c.Authority = &s.Authority
	}
	if c.Identity, err = s.Authority.NewIdentity(pki.Holder{Name: self.Name, Kind: self.Kind, Serial: nextSerial(c.Trust), Founding: founding}); err != nil {
		return nil, err
	}
	return newKeyring(f, c)
}

// nextSerial follows the date where it can, so that what is done out of the cluster's sight counts as recent.
func nextSerial(trust pki.Trust) uint64 {
	return max(trust.Serial+1, uint64(max(time.Now().UnixMicro(), 0)))
}

// ResetAdminToken replaces a lost admin token. It needs the folder of a stopped regional,
// which tells the cluster when it starts again.
func ResetAdminToken(dataDir string) (_ string, err error) {
	if _, err := os.Stat(dataDir); err != nil {
		return "", err
	}
	f, err := lockFolder(dataDir)
	if err != nil {
		return "", err
	}
	defer f.unlock()
	// Saving replaces the file, and the node's user must still read it if root runs this.
	var was unix.Stat_t
	if os.Geteuid() == 0 && unix.Stat(f.credentials(), &was) == nil {
		defer func() { err = errors.Join(err, os.Chown(f.credentials(), int(was.Uid), int(was.Gid))) }()
	}
	k, holder, err := loadKeyring(f)
	if err != nil {
		return "", err
	}
	if k.get().Authority == nil {
		return "", fmt.Errorf("%q is an edge: only a regional can reset the admin token", holder.Name)
	}
	token := pki.NewToken(pki.Admin, nil)
	k.trust(trustChange{Use: pki.Admin, Hash: pki.HashToken(token)}.after(k.get().Trust))
	return token, k.save()
}
