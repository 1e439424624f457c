package client

import (
	"context"
	"net/http"

	"tagalong/internal/api/schema"
)

// ClusterVersion is a version to raise a cluster to, and the nodes that may be left behind.
type ClusterVersion = schema.ClusterVersion

// FinishUpgrade raises the cluster's version, after which no node can go back to an earlier release. It is safe to repeat.
func (a *Admin) FinishUpgrade(ctx context.Context, to ClusterVersion) error {
	_, err := exchange[ClusterVersion](ctx, a.web, http.MethodPut, a.url+"/v1/cluster-version", to)
	return err
}
