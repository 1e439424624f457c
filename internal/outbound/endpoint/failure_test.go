package endpoint

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
)

func TestAFailureNamesNoHostOrAddress(t *testing.T) {
	const host = "shop.example"
	for cause, err := range map[string]error{
		"dial: connection refused": &net.OpError{Op: "dial", Addr: &net.UnixAddr{Name: host}, Err: os.NewSyscallError("connect", syscall.ECONNREFUSED)},
		"has no address":           &net.OpError{Op: "dial", Err: &net.DNSError{Name: host, IsNotFound: true}},
		"connection failed":        &net.OpError{Op: "dial", Err: &net.AddrError{Addr: host}},
		"is for another host":      &tls.CertificateVerificationError{Err: x509.HostnameError{Certificate: new(x509.Certificate), Host: host}},
	} {
		if got := failure(err).Failure; !strings.Contains(got, cause) || strings.Contains(got, host) {
			t.Errorf("got %q, want %q", got, cause)
		}
	}
}
