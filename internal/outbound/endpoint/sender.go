package endpoint

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"tagalong/guest/entry/outward"
	"tagalong/internal/api/schema"
	"tagalong/internal/outbound"
)

const keyHeader, idHeader, timeHeader, signatureHeader = "Idempotency-Key", "Webhook-Id", "Webhook-Timestamp", "Webhook-Signature"

// Sender implements env.Outbound.
type Sender struct {
	ctx       context.Context
	vault     *Vault
	post      func(func())
	transport *http.Transport // with no http.Client over it, since that is what follows redirects
	budget    *budget
	tokens    *tokens
}

// NewSender makes one that works until the context ends, and keeps up to so many files open. Post runs a function within a turn.
func NewSender(ctx context.Context, vault *Vault, files int, post func(func())) *Sender {
	hideStrayBytes()
	transport, budget := http.DefaultTransport.(*http.Transport).Clone(), newBudget(files)
	transport.DialContext = budget.dial
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost, transport.MaxResponseHeaderBytes = min(max(files/4, 1), 1024), 256, 64<<10
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: outbound.Timeout, PingTimeout: outbound.Timeout / 2} // or a dead connection is used for ever
	context.AfterFunc(ctx, transport.CloseIdleConnections)
	return &Sender{ctx, vault, post, transport, budget, newTokens(ctx, transport)}
}

// Send implements env.Outbound.
func (s *Sender) Send(sealed, request []byte, done func(response []byte)) {
	go func() {
		var response []byte
		if end, ok := s.budget.begin(string(sealed)); ok {
			response = new(s.exchange(sealed, request)).Bytes()
			end()
		}
		if s.ctx.Err() == nil {
			s.post(func() { done(response) })
		}
	}()
}

func (s *Sender) exchange(sealed, encoded []byte) outbound.Response {
	settings, err := s.vault.Open(sealed)
	if err != nil {
		return outbound.Response{Failure: err.Error()}
	}
	ctx, cancel := context.WithTimeout(s.ctx, outbound.Timeout)
	defer cancel()
	request, err := compose(ctx, settings, outbound.RequestIn(encoded), time.Now())
	if err != nil {
		return outbound.Response{Failure: "the request's path doesn't fit its endpoint's URL"}
	}
	var token string
	if len(settings.OAuth) > 0 {
		if token, err = s.tokens.get(sealed, settings); err != nil {
			return outbound.Response{Failure: err.Error()}
		}
		request.Header.Set(authorization, "Bearer "+token)
	}
	answer, err := s.transport.RoundTrip(request)
	if err != nil {
		return failure(request.Host, err)
	}
	defer func() { _ = answer.Body.Close() }()
	if answer.StatusCode == http.StatusUnauthorized && token != "" {
		s.tokens.refused(sealed, token)
	}
	if answer.StatusCode < http.StatusOK { // after a 101 the body is the bare connection, which no context ends
		return outbound.Response{Status: uint32(answer.StatusCode)}
	}
	body, err := io.ReadAll(io.LimitReader(answer.Body, outbound.MaxBodyBytes+1))
	if err != nil {
		return failure(request.Host, err)
	}
	return outbound.Response{
		Status: uint32(answer.StatusCode), RetryAfter: retryAfter(answer.Header.Get("Retry-After")),
		Body: body[:min(len(body), outbound.MaxBodyBytes)], Truncated: len(body) > outbound.MaxBodyBytes,
	}
}

// failure repeats only the errors that can't quote the request. A server that echoes it would put its secrets into others.
func failure(host string, err error) outbound.Response {
	cause, late := "its answer broke off, or was not HTTP", errors.Is(err, context.DeadlineExceeded)
	if late {
		cause = fmt.Sprintf("no answer within %v", outbound.Timeout)
	} else if network, ok := errors.AsType[*net.OpError](err); ok {
		cause = network.Error()
	} else if certificate, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		cause = certificate.Error()
	}
	return outbound.Response{Failure: host + ": " + cause, TimedOut: late}
}

func compose(ctx context.Context, s schema.EndpointSettings, r *outbound.Request, now time.Time) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, r.Method, join(s.URL, r.Path), bytes.NewReader(r.Body))
	if err != nil {
		return nil, err
	}
	if request.Header.Set("User-Agent", "Tagalong"); len(r.Body) > 0 {
		request.Header.Set("Content-Type", cmp.Or(r.ContentType, outward.UsualContentType))
	}
	if user := request.URL.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	for name, value := range s.Headers {
		request.Header.Set(name, value)
	}
	seconds := strconv.FormatInt(now.Unix(), 10)
	request.Header.Set(keyHeader, r.Key)
	request.Header.Set(idHeader, r.Key)
	request.Header.Set(timeHeader, seconds)
	request.Header.Set(signatureHeader, sign(s.SigningSecrets, r.Key+"."+seconds+"."+string(r.Body)))
	return request, nil
}

// join adds a request's path and query to those of its endpoint.
func join(endpoint, target string) string {
	address, query, _ := strings.Cut(endpoint, "?")
	path, more, _ := strings.Cut(target, "?")
	if path != "" {
		address = strings.TrimSuffix(address, "/") + path
	}
	if query = strings.Trim(query+"&"+more, "&"); query != "" {
		address += "?" + query
	}
	return address
}

func sign(secrets []string, content string) string {
	signatures := make([]string, len(secrets))
	for i, secret := range secrets {
		key, _ := keyOf(secret) // it was checked before it was sealed
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(content))
		signatures[i] = "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
	}
	return strings.Join(signatures, " ")
}

func retryAfter(header string) time.Duration {
	if at, err := http.ParseTime(header); err == nil {
		return time.Until(at)
	}
	seconds, _ := strconv.ParseUint(header, 10, 31)
	return time.Duration(seconds) * time.Second
}
