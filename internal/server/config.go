// Package server is the node process: it gives a node a real disk, network, clock and sandbox, and serves its API.
//
// A node's folder gets its credentials in one of three ways: Found starts a new cluster in it, Enroll writes them
// from the cluster's Secrets, or Run fetches them from a seed with a join token.
package server

import (
	"log/slog"

	"tagalong/internal/member"
	"tagalong/internal/transport"
)

// Defaults for the zero values of a Config.
const (
	DefaultPeerListen   = "127.0.0.1:7400"
	DefaultClientListen = "127.0.0.1:7480"
	DefaultCores        = 4
	DefaultMemoryMiB    = 2048
)

// Config is all that a node process is told.
type Config struct {
	// Self is the node's own row. Address and URL are what it advertises; they default to where it listens.
	Self    member.Profile
	DataDir string

	PeerListen   string // host:port; port 0 picks a free one
	ClientListen string
	// ClientCertFile and ClientKeyFile, in PEM, make the client port serve HTTPS.
	ClientCertFile, ClientKeyFile string

	// Seeds are regionals: each has an Address, and a Name unless it is to be asked for it.
	Seeds []member.Profile
	// JoinToken is used, and not stored, when DataDir has no credentials.
	JoinToken string

	Placement string // a policy's name; empty means follow

	// Conditions are the delays and partitions of a local or test cluster.
	Conditions transport.Conditions

	Log *slog.Logger
	// OnReady, if set, is called once, when the node first can take calls, with the addresses that it advertises.
	OnReady func(self member.Profile)
}
