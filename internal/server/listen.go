package server

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strconv"
	"syscall"

	"tagalong/internal/api"
)

// ports are a node's two listening sockets.
type ports struct {
	peers, clients net.Listener
	stopRenewals   func()
}

// listen opens the ports, and completes the addresses that the node advertises.
func listen(cfg *Config) (p ports, err error) {
	defer func() {
		if err != nil {
			p.close()
		}
	}()
	if p.peers, err = listenFor("peers", cfg.PeerListen); err != nil {
		return p, err
	}
	if p.clients, err = listenFor("clients", cfg.ClientListen); err != nil {
		return p, err
	}
	var secure *tls.Config
	scheme := "http://"
	if cfg.ClientCertFile != "" {
		cfg.https = &httpsCertificate{certFile: cfg.ClientCertFile, keyFile: cfg.ClientKeyFile}
		if _, err := cfg.https.load(); err != nil {
			return p, fmt.Errorf("load the HTTPS certificate: %w", err)
		}
		scheme, secure = "https://", &tls.Config{GetCertificate: cfg.https.get}
	}
	p.clients = api.Listener(p.clients, cfg.Self, secure)
	p.stopRenewals = followRenewals(cfg.https, cfg.Log)
	peers, clients := p.peers.Addr().(*net.TCPAddr), *p.clients.Addr().(*net.TCPAddr)
	if cfg.Self.Address == "" {
		if peers.IP.IsUnspecified() {
			return p, fmt.Errorf("the node listens on %s, so it must be told the address at which peers can reach it", cfg.PeerListen)
		}
		cfg.Self.Address = peers.String()
	}
	host, _, err := net.SplitHostPort(cfg.Self.Address)
	if err != nil {
		return p, fmt.Errorf("the node's address %q is not HOST:PORT", cfg.Self.Address)
	}
	if !clients.IP.IsUnspecified() {
		host = clients.IP.String()
	}
	cfg.Self.URL = cmp.Or(cfg.Self.URL, scheme+net.JoinHostPort(host, strconv.Itoa(clients.Port)))
	return p, nil
}

func listenFor(whom, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("can't listen for %s: the port of %s is already in use", whom, address)
	}
	if err != nil {
		return nil, fmt.Errorf("can't listen for %s: %w", whom, err)
	}
	return listener, nil
}

func (p ports) close() {
	if p.stopRenewals != nil {
		p.stopRenewals()
	}
	for _, listener := range []net.Listener{p.peers, p.clients} {
		if listener != nil {
			_ = listener.Close()
		}
	}
}
