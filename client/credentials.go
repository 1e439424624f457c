package client

import (
	"context"
	"encoding/json"
	"net/http"

	"tagalong/internal/api/schema"
)

// Credential describes a token that the cluster accepts.
type Credential = schema.Credential

// Credentials lists them by name.
func (a *Admin) Credentials(ctx context.Context) ([]Credential, error) {
	list, err := exchange[schema.Credentials](ctx, a.web, http.MethodGet, a.url+"/v1/credentials", nil)
	return list.Credentials, err
}

// OldCertificates names the nodes that were out during a rotation. The old certificate of each is good until it renews, or is removed.
func (a *Admin) OldCertificates(ctx context.Context) ([]string, error) {
	list, err := exchange[schema.Credentials](ctx, a.web, http.MethodGet, a.url+"/v1/credentials", nil)
	return list.OldCertificates, err
}

// AddCredential makes a token, which no node keeps. That of "server" or "server_NAME" may call any method at any entry,
// and that of "metrics" or "metrics_NAME" may read the metrics. Neither may do anything else.
func (a *Admin) AddCredential(ctx context.Context, name string) (string, error) {
	token, err := exchange[Token](ctx, a.web, http.MethodPost, a.url+"/v1/credentials", Credential{Name: name})
	return token.Token, err
}

// Enrol makes a join token with which one edge can join under a name, once. It ends that name's earlier one.
func (a *Admin) Enrol(ctx context.Context, node string) (string, error) {
	token, err := exchange[Token](ctx, a.web, http.MethodPost, join(a.url+"/v1/members", node)+"/enrol", nil)
	return token.Token, err
}

// RemoveCredential ends a token that AddCredential made.
func (a *Admin) RemoveCredential(ctx context.Context, name string) error {
	return a.do(ctx, http.MethodDelete, join(a.url+"/v1/credentials", name), nil)
}

// UpdatePlayers changes the players' settings that a JSON object names. Null stands for a setting's default.
func (a *Admin) UpdatePlayers(ctx context.Context, update json.RawMessage) error {
	return a.do(ctx, http.MethodPut, a.url+"/v1/players", update)
}

// ReplacePlayers sets all of the players' settings: those that are zero get their defaults.
func (a *Admin) ReplacePlayers(ctx context.Context, settings Players) error {
	return a.do(ctx, http.MethodPut, a.url+"/v1/players?replace=true", settings)
}
