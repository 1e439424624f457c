package schema

import "encoding/json"

// EndpointSettings say where the requests to an endpoint go, and with what secrets.
type EndpointSettings struct {
	URL     string            `json:"url"`
	Headers map[string]string `json:"headers,omitempty"`
	// SigningSecrets are one, or two during a rotation. With none, the endpoint keeps those that it has, or is given one.
	SigningSecrets []string `json:"signing_secrets,omitempty"`
	// OAuth has the credentials, if any, with which regionals get and renew the requests' bearer tokens. docs/guide/requests.md has their forms.
	OAuth  json.RawMessage `json:"oauth,omitempty"`
	Scopes []string        `json:"scopes,omitempty"`
}

// Endpoint is what may be shown of one.
type Endpoint struct {
	Name           string   `json:"name"`
	Origin         string   `json:"origin"`
	Headers        []string `json:"headers,omitempty"`         // their names
	SigningSecrets []string `json:"signing_secrets,omitempty"` // only for whoever has just set it
}

// Endpoints lists a cluster's.
type Endpoints struct {
	Endpoints []Endpoint `json:"endpoints"`
	Held      bool       `json:"held"`    // no request leaves, since a restore
	AtEdge    bool       `json:"at_edge"` // the node that answers must be sent no secrets
}
