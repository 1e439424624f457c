package replay

import (
	"context"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/local"
)

// Discover describes a cluster that has no local folder. It takes no faults, and is assumed to have the near city's delays.
func Discover(ctx context.Context, url, token string) (*local.Cluster, error) {
	admin := client.NewAdmin(url, client.Config{Token: token})
	defer admin.Close()
	members, err := admin.Members(ctx)
	if err != nil {
		return nil, err
	}
	cluster := &local.Cluster{Token: token, Placement: "its own", City: &city.City{RoundTrips: city.Near}}
	for _, m := range members {
		if m.Standing == member.Active {
			cluster.City.Nodes = append(cluster.City.Nodes, m.Profile)
			cluster.Nodes = append(cluster.Nodes, local.Node{Name: m.Name, URL: m.URL})
		}
	}
	return cluster, nil
}
