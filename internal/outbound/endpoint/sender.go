package endpoint

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"io"
	"math"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tagalong/guest/entry/outward"
	"tagalong/internal/api/schema"
	"tagalong/internal/outbound"
)

const keyHeader, idHeader, timeHeader, signatureHeader = "Idempotency-Key", "Webhook-Id", "Webhook-Timestamp", "Webhook-Signature"

// Sender implements env.Outbound.
type Sender struct {
	ctx    context.Context
	vault  *Vault
	post   func(func())
	budget *budget
	pools  *pools
	tokens *tokens
	skew   atomic.Int64 // of the last request's date from this machine's
}

// NewSender makes one that works until the context ends, and keeps up to so many files open. Post runs a function within a turn.
func NewSender(ctx context.Context, vault *Vault, files int, post func(func())) *Sender {
	hideStrayBytes()
	s := &Sender{ctx: ctx, vault: vault, post: post, budget: newBudget(files)}
	s.pools = &pools{budget: s.budget, now: s.now, of: map[string]*pool{}}
	forTokens := s.pools.newTransport()
	forTokens.DisableKeepAlives = true // fetches are rare
	s.tokens = newTokens(ctx, forTokens, s.now)
	context.AfterFunc(ctx, s.pools.closeIdle)
	return s
}

// now is the date, whatever this machine's clock shows.
func (s *Sender) now() time.Time { return time.Now().Round(0).Add(time.Duration(s.skew.Load())) }

// Send implements env.Outbound.
func (s *Sender) Send(sealed, request []byte, date time.Time, done func(response []byte)) {
	s.skew.Store(int64(time.Until(date.Round(0))))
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
	var sent atomic.Int32 // net/http repeats a request that has an Idempotency-Key if its connection breaks
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { sent.Add(1) }})
	request, err := compose(ctx, settings, outbound.RequestIn(encoded), s.now())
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
	pool := s.pools.take(string(sealed))
	defer pool.release()
	r := s.roundTrip(pool, request)
	switch status := int(r.Status); {
	case status == http.StatusUnauthorized && token != "":
		s.tokens.refused(sealed, token)
	case status == http.StatusConflict && sent.Load() > 1:
		return outbound.Response{Failure: outbound.Answered(status)}
	case status == http.StatusForbidden && forApplePushes(settings): // which is always about the token or the connection
		r = outbound.Response{Failure: outbound.Answered(status)}
	}
	if r.Failure != "" || r.Status >= http.StatusInternalServerError {
		pool.failed.Store(true)
	}
	return r
}

func (s *Sender) roundTrip(by http.RoundTripper, request *http.Request) outbound.Response {
	answer, err := by.RoundTrip(request)
	if err != nil {
		return failure(err)
	}
	defer func() { _ = answer.Body.Close() }()
	if answer.StatusCode < http.StatusOK { // after a 101 the body is the bare connection, which no context ends
		return outbound.Response{Status: uint32(answer.StatusCode)}
	}
	body, err := io.ReadAll(io.LimitReader(answer.Body, outbound.MaxBodyBytes+1))
	if err != nil {
		return failure(err)
	}
	return outbound.Response{
		Status: uint32(answer.StatusCode), RetryAfter: retryAfter(answer, s.now()),
		Body: body[:min(len(body), outbound.MaxBodyBytes)], Truncated: len(body) > outbound.MaxBodyBytes,
	}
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

// retryAfter reads a date, a number of seconds, or the App Store's Unix time in milliseconds.
func retryAfter(answer *http.Response, now time.Time) time.Duration {
	const longest, earliestMillis = 5 * time.Minute, 1e12
	header := answer.Header.Get("Retry-After")
	at, err := http.ParseTime(header)
	if err != nil {
		n, _ := strconv.ParseUint(header, 10, 50)
		if at = time.UnixMilli(int64(n)); n < earliestMillis {
			at = now.Add(time.Duration(min(n, math.MaxInt32)) * time.Second)
		}
	}
	return min(max(at.Sub(now), 0), longest)
}
