package endpoint

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"syscall"

	"tagalong/internal/outbound"
)

// failure is stored in the group, and shown to its function. So it repeats no error that could name the endpoint's host,
// or quote the request, as a server's echo does.
func failure(err error) outbound.Response {
	if errors.Is(err, context.DeadlineExceeded) {
		return outbound.Response{Failure: fmt.Sprintf("no answer within %v", outbound.Timeout), TimedOut: true}
	}
	return outbound.Response{Failure: causeOf(err)}
}

func causeOf(err error) string {
	if lookup, ok := errors.AsType[*net.DNSError](err); ok && lookup.IsNotFound {
		return "the endpoint's host has no address"
	} else if ok {
		return "the endpoint's host can't be looked up"
	}
	if certificate, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return "the endpoint's certificate " + faultOf(certificate.Err)
	}
	network, ok := errors.AsType[*net.OpError](err)
	if !ok {
		return "the endpoint's answer broke off, or was not HTTP"
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return network.Op + ": " + errno.Error()
	}
	switch {
	case network.Op == "remote error": // an alert of TLS
		return network.Op + ": " + network.Err.Error()
	case network.Timeout():
		return network.Op + ": timed out"
	}
	return network.Op + ": the connection failed"
}

func faultOf(certificate error) string {
	if _, ok := errors.AsType[x509.HostnameError](certificate); ok {
		return "is for another host"
	}
	if _, ok := errors.AsType[x509.UnknownAuthorityError](certificate); ok {
		return "is signed by an unknown authority"
	}
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](certificate); ok && invalid.Reason == x509.Expired {
		return "has expired, or is not yet valid"
	}
	return "is not valid"
}
