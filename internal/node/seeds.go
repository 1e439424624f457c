package node

import (
	"slices"

	"tagalong/internal/member"
)

// MeetSeed says who has turned out to be at a seed's address. It may be a regional that this node has never heard of.
func (n *Node) MeetSeed(name, address string) {
	seed := member.Profile{Name: name, Address: address}
	others := slices.DeleteFunc(slices.Clone(n.config.Seeds), func(other member.Profile) bool { return other.Address == address || other.Name == name })
	n.config.Seeds = slices.Insert(others, 0, seed)
	n.mesh.Links.Learn(name, address)
	n.mesh.Health.Probe(member.IDOf(name))
}
