package endpoint

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"tagalong/internal/api/schema"
)

// credentials are what an endpoint's tokens are got with. The names are those of Google's key files, whose other fields don't matter.
type credentials struct {
	Type     string `json:"type"`
	TokenURI string `json:"token_uri"`

	ClientID     string            `json:"client_id"`
	ClientSecret string            `json:"client_secret"`
	Parameters   map[string]string `json:"parameters"`

	ClientEmail  string `json:"client_email"`
	PrivateKey   string `json:"private_key"`
	PrivateKeyID string `json:"private_key_id"`

	Issuer   string `json:"issuer"`
	BundleID string `json:"bundle_id"`
}

// A tokenSource gets a new token each time, and dates what it signs as it is told. Its context has the HTTP client.
type tokenSource func(context.Context, time.Time) (*oauth2.Token, error)

// sourceOf checks an endpoint's credentials. Its error repeats no secret.
func sourceOf(s schema.EndpointSettings) (tokenSource, error) {
	var c credentials
	if json.Unmarshal(s.OAuth, &c) != nil {
		return nil, errors.New("the OAuth credentials must be a JSON object whose fields are strings")
	}
	switch c.Type {
	case "service_account":
		return c.serviceAccount(s.Scopes)
	case "client_credentials":
		return c.client(s.Scopes)
	case "apple":
		return c.apple()
	}
	return nil, errors.New(`the OAuth credentials' "type" must be service_account, client_credentials or apple`)
}

func (c *credentials) serviceAccount(scopes []string) (tokenSource, error) {
	if err := errors.Join(c.checkURI(), c.need("client_email", c.ClientEmail)); err != nil {
		return nil, err
	}
	key, err := jwt.ParseRSAPrivateKeyFromPEM([]byte(c.PrivateKey))
	if err != nil {
		return nil, errors.New(`a service account's "private_key" must be an RSA key in PEM`)
	}
	if len(scopes) == 0 {
		return nil, errors.New("a service account needs a scope, such as https://www.googleapis.com/auth/androidpublisher")
	}
	// Package oauth2/jwt would date the assertion by this machine's clock.
	return func(ctx context.Context, now time.Time) (*oauth2.Token, error) {
		issued := now.Add(-10 * time.Second) // in case the service's clock is behind
		assertion, err := c.sign(jwt.SigningMethodRS256, key, jwt.MapClaims{
			"iss": c.ClientEmail, "scope": strings.Join(scopes, " "), "aud": c.TokenURI, "iat": issued.Unix(), "exp": issued.Add(time.Hour).Unix(),
		})
		if err != nil {
			return nil, err
		}
		grant := url.Values{"grant_type": {"urn:ietf:params:oauth:grant-type:jwt-bearer"}, "assertion": {assertion}}
		return (&clientcredentials.Config{TokenURL: c.TokenURI, EndpointParams: grant, AuthStyle: oauth2.AuthStyleInParams}).Token(ctx)
	}, nil
}

func (c *credentials) sign(method jwt.SigningMethod, key any, claims jwt.MapClaims) (string, error) {
	token := jwt.NewWithClaims(method, claims)
	if c.PrivateKeyID != "" {
		token.Header["kid"] = c.PrivateKeyID
	}
	return token.SignedString(key)
}

func (c *credentials) client(scopes []string) (tokenSource, error) {
	config := &clientcredentials.Config{ClientID: c.ClientID, ClientSecret: c.ClientSecret, TokenURL: c.TokenURI, Scopes: scopes, EndpointParams: url.Values{}}
	for name, value := range c.Parameters {
		config.EndpointParams.Set(name, value)
	}
	source := func(ctx context.Context, _ time.Time) (*oauth2.Token, error) { return config.Token(ctx) }
	return source, errors.Join(c.checkURI(), c.need("client_id", c.ClientID), c.need("client_secret", c.ClientSecret))
}

// apple has no token service: its callers sign their own. It takes one for an hour, and refuses a new one within 20 minutes.
func (c *credentials) apple() (tokenSource, error) {
	const lasts = 50 * time.Minute
	key, err := jwt.ParseECPrivateKeyFromPEM([]byte(c.PrivateKey))
	if err != nil || key.Params().BitSize != 256 {
		return nil, errors.New(`the "private_key" must be the text of the .p8 file from Apple`)
	}
	return func(_ context.Context, now time.Time) (*oauth2.Token, error) {
		claims := jwt.MapClaims{"iss": c.Issuer, "iat": now.Unix()}
		if c.BundleID != "" { // the App Store's, and not a push's
			claims["bid"], claims["aud"], claims["exp"] = c.BundleID, "appstoreconnect-v1", now.Add(lasts).Unix()
		}
		signed, err := c.sign(jwt.SigningMethodES256, key, claims)
		return &oauth2.Token{AccessToken: signed, Expiry: time.Now().Add(lasts)}, err
	}, errors.Join(c.need("issuer", c.Issuer), c.need("private_key_id", c.PrivateKeyID))
}

func forApplePushes(s schema.EndpointSettings) bool {
	var c credentials
	return json.Unmarshal(s.OAuth, &c) == nil && c.Type == "apple" && c.BundleID == ""
}

func (c *credentials) need(field, value string) error {
	if value == "" {
		return fmt.Errorf("credentials of the type %s need %q", c.Type, field)
	}
	return nil
}

func (c *credentials) checkURI() error {
	if _, ok := parseURL(c.TokenURI); !ok {
		return errors.New(`the credentials' "token_uri" must be like https://HOST/PATH`)
	}
	return nil
}

func checkOAuth(s schema.EndpointSettings) error {
	if len(s.OAuth) == 0 {
		if len(s.Scopes) > 0 {
			return errors.New("scopes need OAuth credentials")
		}
		return nil
	}
	for name := range s.Headers {
		if strings.EqualFold(name, authorization) {
			return errors.New("an endpoint with OAuth credentials sets the header Authorization by itself")
		}
	}
	if slices.Contains(s.Scopes, "") {
		return errors.New("a scope is empty")
	}
	_, err := sourceOf(s)
	return err
}
