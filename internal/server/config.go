// Package server is the node process: it gives a node a real disk, network, clock and sandbox, and serves its API.
//
// A node's folder gets its credentials in one of three ways: Found starts a new cluster in it, Enroll writes them
// from the cluster's Secrets, or Run fetches them from a seed with a join token.
package server

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/placement"
	"tagalong/internal/server/cgroup"
	"tagalong/internal/server/transport"
)

// Defaults for the zero values of a Config.
const (
	DefaultPeerListen   = "127.0.0.1:7400"
	DefaultClientListen = "127.0.0.1:7480"
	DefaultCores        = 4
	DefaultMemoryMiB    = 2048
)

// MinMemoryMiB is the smallest budget that a node can keep to.
const MinMemoryMiB = 128

// Config is all that a node process is told.
type Config struct {
	// Self is the node's own row. Address and URL are what it advertises; they default to where it listens.
	Self    member.Profile
	DataDir string

	PeerListen   string // host:port; port 0 picks a free one
	ClientListen string
	// ClientCertFile and ClientKeyFile, in PEM, make the client port serve HTTPS.
	ClientCertFile, ClientKeyFile string
	https                         *httpsCertificate // once they are loaded
	// PlainHTTP lets the client port go without them beyond loopback. It gains nothing but a place behind a proxy that ends TLS,
	// or on a network that is the operator's own. It is off because tokens then travel in the clear. See journal/decisions/clients/typed-settings.md.
	PlainHTTP bool

	// Seeds are regionals: each has an Address, and a Name unless it is to be asked for it.
	Seeds []member.Profile
	// JoinToken is used, and not stored, when DataDir has no credentials.
	JoinToken string

	// TrustDisk is the operator's word that the folder never goes back to a snapshot or an old copy, and keeps what it has synced through a power cut.
	// It gains this: after a boot the node votes beside a peer that is out, so a box that dies in a wide power cut stops no group.
	// It is off because a false word can lose acknowledged writes, and because each takeover then takes a sync longer.
	// Turn it on for bare boxes with no snapshots, whose drives bear power cuts. See journal/decisions/outages/trusted-disks.md.
	TrustDisk bool

	Placement string // a policy's name; empty means follow
	// DeploySamples makes a regional deploy those sample functions that the cluster lacks.
	DeploySamples bool
	// CacheDir keeps compiled functions. The nodes of one machine may share it. It defaults to a folder in DataDir.
	CacheDir string

	governor *governor        // of the whole process
	date     func() time.Time // the machine's, by which its boot is dated
	vmclock  string           // the device that counts the machine's restores

	// AcceptsJumps is for a cluster on one machine: see node.Config.
	AcceptsJumps bool
	// Conditions are the delays and partitions of a local or test cluster.
	Conditions transport.Conditions
	// SyncTime is the least that a sync takes there, to stand in for a slower disk.
	SyncTime time.Duration

	Log *slog.Logger
	// OnReady, if set, is called once, when the node first can take calls, with the addresses that it advertises.
	OnReady func(self member.Profile)
	// BeforeRenewal, if set, lets the node run its program again in this process, with the same arguments and environment,
	// to free a store that has failed. It is called just before.
	BeforeRenewal func() error
}

// complete fills in the defaults, and refuses what can't work.
func (c *Config) complete() error {
	c.PeerListen = cmp.Or(c.PeerListen, DefaultPeerListen)
	c.ClientListen = cmp.Or(c.ClientListen, DefaultClientListen)
	c.Self.Cores = cmp.Or(c.Self.Cores, DefaultCores)
	c.Self.MemoryMiB = cmp.Or(c.Self.MemoryMiB, DefaultMemoryMiB)
	c.Placement = cmp.Or(c.Placement, string(placement.Follow))
	c.CacheDir = cmp.Or(c.CacheDir, filepath.Join(c.DataDir, "cache"))
	c.Log = cmp.Or(c.Log, slog.Default())
	c.governor = cmp.Or(c.governor, newGovernor(c.Self, cgroup.Own()))
	c.vmclock = cmp.Or(c.vmclock, "/dev/vmclock0")
	if c.date == nil {
		c.date = time.Now
	}
	if c.DeploySamples && c.Self.Kind == member.Edge {
		c.DeploySamples = false
		c.Log.Warn("an edge can't deploy the samples: ask a regional to")
	}
	switch {
	case c.Self.Name == "":
		return errors.New("the node has no name")
	case c.Self.Kind != member.Edge && c.Self.Kind != member.Regional:
		return fmt.Errorf("unknown kind %q: use edge or regional", c.Self.Kind)
	case c.DataDir == "":
		return errors.New("the node has no data folder")
	case c.Self.Cores < 1:
		return fmt.Errorf("a node can't run on %d cores", c.Self.Cores)
	case c.Self.MemoryMiB < MinMemoryMiB:
		return fmt.Errorf("%d MiB of memory is too little: a node needs at least %d", c.Self.MemoryMiB, MinMemoryMiB)
	case (c.ClientCertFile == "") != (c.ClientKeyFile == ""):
		return errors.New("HTTPS needs both a certificate file and a key file")
	case c.ClientCertFile == "" && !c.PlainHTTP && beyondLoopback(c.ClientListen):
		return fmt.Errorf("clients that reach %s would send their tokens in the clear: give --tls-cert and --tls-key, or --plain-http if a proxy has the TLS or the network is your own", c.ClientListen)
	}
	for _, seed := range c.Seeds {
		if _, _, err := net.SplitHostPort(seed.Address); err != nil {
			return fmt.Errorf("seed %q is not HOST:PORT", seed.Address)
		}
	}
	_, err := placement.ParsePolicy(c.Placement)
	return err
}

// beyondLoopback is false of an address that can't be listened on, which has its own error.
func beyondLoopback(address string) bool {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	return err == nil && !resolved.IP.IsLoopback()
}
