package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"tagalong/internal/eager"
	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/server/loop"
	"tagalong/internal/server/pki"
)

const joinProtocol = "tagalong-join/1"

const (
	handshakeTimeout  = 5 * time.Second
	redialAfter       = 40 * time.Millisecond
	longestRedial     = time.Second // from one dial's start to the next, while they keep being needed
	redialAfterNo     = time.Second // one of the two refuses the other, or the peer's host has no address
	unacknowledgedFor = 3 * time.Second
)

// tlsConfig presents the node's certificate, and accepts a peer's only if it is the cluster's and passes check.
func tlsConfig(id pki.Identity, protocols []string, check func(pki.Holder) error) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{id.TLS()},
		NextProtos:                  protocols,
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // VerifyConnection does it: nodes have names, not host names
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !slices.Contains(protocols, state.NegotiatedProtocol) {
				return errors.New("the peer speaks no cluster version that this node does")
			}
			holder, err := id.Root.Verify(state.PeerCertificates[0].Raw)
			if err != nil {
				return err
			}
			return check(holder)
		},
	}
}

// shake authenticates a connection. It gives nil for a joiner or a roll call, once that has been served, and then closes it.
func (n *Network) shake(ctx context.Context, tcp net.Conn, dialed *link) (*conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { _ = tcp.Close() })
	socket, err := eager.New(tcp.(*net.TCPConn), unacknowledgedFor+n.cfg.Conditions.patience)
	if err != nil {
		return nil, err
	}
	id := n.cfg.Credentials.Identity()
	c := &conn{socket: socket, dialed: dialed != nil}
	check := func(holder pki.Holder) error {
		if dialed != nil && holder.Name != dialed.peer.name {
			return fmt.Errorf("the node at that address is %q", holder.Name)
		}
		c.holder = holder
		return n.cfg.Credentials.Admits(holder)
	}
	rationed := &rationedConn{Conn: socket}
	if dialed != nil {
		c.tls = tls.Client(socket, dialConfig(id, protocols(dialed.priority, n.cfg.History), check))
	} else {
		c.tls = tls.Server(rationed, n.withStrangers(tcp, tlsConfig(id, n.acceptedProtocols(peerProtocols(n.cfg.History)), check)))
	}
	if err := c.tls.Handshake(); err != nil {
		return nil, err
	}
	rationed.certified = c.holder.Name != ""
	protocol := c.tls.ConnectionState().NegotiatedProtocol
	if protocol == joinProtocol {
		n.cfg.ServeJoiner(c.tls)
	}
	if protocol == requestProtocol && keep() {
		n.serveRequest(c)
	}
	if protocol == salvageProtocol && keep() {
		n.cfg.ServeSalvage(c.tls)
		_ = tcp.Close()
	}
	priority := priorityOf(protocol)
	if priority < 0 {
		return nil, nil
	}
	if c.priority, c.version = env.Priority(priority), versionOf(protocol); !keep() {
		return nil, net.ErrClosed
	}
	return c, nil
}

// withStrangers lets in those who need show no certificate.
func (n *Network) withStrangers(tcp net.Conn, config *tls.Config) *tls.Config {
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !n.handshakes.hear(tcp, n.passIn(hello)) {
			_ = tcp.Close() // an alert would look like a refusal of its certificate
			return nil, net.ErrClosed
		}
		asks := func(protocol string) bool { return slices.Equal(hello.SupportedProtos, []string{protocol}) }
		if hello.ServerName == n.nonce {
			return nil, errOwnCall
		}
		if !asks(rollCallProtocol) && (n.cfg.ServeJoiner == nil || !asks(joinProtocol)) {
			return nil, checkOffer(hello.SupportedProtos, n.cfg.History)
		}
		return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: config.Certificates, NextProtos: hello.SupportedProtos, SessionTicketsDisabled: true}, nil
	}
	return config
}

// Accept takes over a TCP connection that a peer opened, and returns at once.
func (n *Network) Accept(tcp net.Conn) {
	n.handshakes.begin(tcp)
	go func() {
		c, err := n.shake(n.ctx, tcp, nil)
		n.handshakes.end(tcp)
		if c != nil {
			n.serve(c, func() {})
			return
		}
		if isRefusal(err) && !errors.Is(err, errOwnCall) && n.refusals.allow() {
			n.cfg.Log.Warn("refused a connection", "from", tcp.RemoteAddr().String(), "cause", err)
		}
	}()
}

func (n *Network) dial(l *link, address string, notBefore time.Duration) {
	time.Sleep(notBefore - loop.Now())
	began := loop.Now()
	a := n.reach(l, address)
	c, err, pause := a.conn, a.err, redialAfter
	if _, unnamed := errors.AsType[*net.DNSError](err); unnamed || a.reached && isRefusal(err) {
		pause = redialAfterNo
		if n.complaints.allow() {
			n.cfg.Log.Warn("can't connect to a peer", "peer", l.peer.name, "address", address, "cause", err)
		}
	}
	if c != nil {
		// Across the injected distance, TCP's and TLS's handshakes would have taken a round trip each.
		time.Sleep(began + 2*n.cfg.Conditions.roundTrip(l.peer.name) - loop.Now())
	}
	ended := func() {
		l.dialing, l.redialAt = false, max(loop.Now()+pause, began+l.nextSpacing(began))
		if n.noteDial(l, began, err); c != nil {
			n.noteWidth(l, a)
		} else if l.narrowDials = 0; l.conn == nil {
			n.empty(l)
		}
	}
	if c == nil {
		n.cfg.Loop.Do(ended)
		return
	}
	n.serve(c, ended)
}

// nextSpacing doubles for as long as one dial soon follows another, even if they succeed. It is random, so that a node's peers don't all come at once.
func (l *link) nextSpacing(began time.Duration) time.Duration {
	if l.spacing = min(2*l.spacing, longestRedial); l.spacing == 0 || began > l.redialAt+longestRedial {
		l.spacing = redialAfter
	}
	return l.spacing - rand.N(l.spacing/2)
}

// isRefusal tells a failure that an operator should hear of from a peer that is merely down.
func isRefusal(err error) bool {
	var errno syscall.Errno
	gone := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.As(err, &errno)
	return err != nil && !gone && !errors.Is(err, net.ErrClosed) && !errors.Is(err, context.Canceled)
}

// complaints keeps a peer that retries from flooding the log.
type complaints struct {
	mu   sync.Mutex
	next time.Duration
}

func (c *complaints) allow() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := loop.Now()
	if now < c.next {
		return false
	}
	c.next = now + 10*time.Second
	return true
}

// DialSeed connects, without a certificate, to a regional of the cluster whose root has the fingerprint.
// No edge can pass for one, so it is safe to tell it a join token. Nothing but a join is served on the connection.
// The token, which may be empty, only makes a pass.
func DialSeed(ctx context.Context, address string, fingerprint [32]byte, joinToken string) (c net.Conn, seed pki.Holder, err error) {
	c, err = dialTLS(ctx, address, &tls.Config{
		MinVersion:         tls.VersionTLS13,
		NextProtos:         []string{joinProtocol},
		ServerName:         joinPass(joinToken),
		InsecureSkipVerify: true, // VerifyConnection does it
		VerifyConnection: func(state tls.ConnectionState) error {
			chain := state.PeerCertificates
			root := pki.Root(chain[len(chain)-1].Raw)
			if root.Fingerprint() != fingerprint {
				return fmt.Errorf("%w: it belongs to another cluster", ErrNotASeed)
			}
			holder, err := root.Verify(chain[0].Raw)
			if err == nil && holder.Kind != member.Regional {
				return fmt.Errorf("%w: %q is an edge", ErrNotASeed, holder.Name)
			}
			seed = holder
			return err
		},
	})
	if err != nil {
		return nil, pki.Holder{}, err
	}
	return c, seed, nil
}

// ErrNotASeed means that a node answered, and is not a regional of the expected cluster.
var ErrNotASeed = errors.New("the node at that address can't be a seed")
