package operate

import (
	"fmt"
	"maps"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"tagalong/client"
	"tagalong/internal/member"
)

// A site may be half broken: its node answers, and yet calls are late or will be refused. All these leave the cluster Healthy,
// since no wait would end them, and a restart or a new disk may be the cure.
func (h *Health) noteSites() {
	var present []client.NodeStatus
	for _, n := range h.Nodes {
		if n.Standing != member.Removed {
			present = append(present, n)
		}
	}
	h.noteMetros(present)
	h.noteURLs(present)
	answering := slices.DeleteFunc(present, func(n client.NodeStatus) bool { return n.Status == nil })
	h.noteUndialable(answering)
	h.notePositions(answering)
	h.noteFullGroups(answering)
	for _, n := range answering {
		h.noteSlowness(n)
		h.noteEquipment(n)
	}
}

func (h *Health) noteMetros(nodes []client.NodeStatus) {
	served := map[string]bool{}
	for _, n := range nodes {
		served[n.Metro] = served[n.Metro] || n.Kind == member.Regional
	}
	for _, n := range nodes {
		if !served[n.Metro] {
			h.note(fmt.Sprintf("the metro %q has no regional, so its edges depend on those of others", n.Metro),
				"if --metro is misspelt, restart the node with the right one; otherwise start a regional there", n.Name)
		}
	}
}

func (h *Health) noteURLs(nodes []client.NodeStatus) {
	plain := func(n client.NodeStatus) string { return strings.ToLower(strings.TrimRight(n.URL, "/")) }
	users, spread := map[string]int{}, false
	for _, n := range nodes {
		users[plain(n)]++
		spread = spread || n.URL != "" && !onLoopback(n.URL)
	}
	for _, n := range nodes {
		if n.URL != "" && users[plain(n)] > 1 {
			h.note(fmt.Sprintf("these share the URL %s, so a client can't reach the one that it names", plain(n)), "give each its own --client-url", n.Name)
		} else if spread && onLoopback(n.URL) {
			h.note("its URL leads to the client's own machine", "give it a --client-url that players can reach", n.Name)
		}
	}
}

func onLoopback(address string) bool {
	u, err := url.Parse(address)
	if err != nil {
		return false
	}
	ip, _ := netip.ParseAddr(u.Hostname())
	return ip.IsLoopback() || ip.IsUnspecified() || u.Hostname() == "localhost"
}

func (h *Health) noteUndialable(nodes []client.NodeStatus) {
	dialers := map[string][]string{}
	for _, n := range nodes {
		for _, peer := range n.Status.Undialable {
			dialers[peer] = append(dialers[peer], n.Name)
		}
	}
	for _, n := range nodes {
		if by := dialers[n.Name]; by != nil {
			h.note(fmt.Sprintf("can't be dialled at %s by %s, so it has to open every connection itself", n.Address, someOf(by)),
				"check its --peer-address, its firewall or NAT, and the name's addresses; the log of a node that dials it has the cause", n.Name)
		}
	}
}

// notePositions holds each node's way to its nearest peers against the speed of light, and against the other nodes' ways.
func (h *Health) notePositions(nodes []client.NodeStatus) {
	const (
		kmPerMs  = 100 // of a round trip in fibre
		slowMs   = 15  // which leaves no call on time
		slowness = 4
	)
	trips := map[member.Kind][]float64{}
	for _, n := range nodes {
		if ms := n.Status.Nearest.RoundTripMs; ms > 0 {
			trips[n.Kind] = append(trips[n.Kind], ms)
		}
	}
	usual := map[member.Kind]float64{}
	for kind, all := range trips {
		slices.Sort(all)
		usual[kind] = all[(len(all)-1)/2]
	}
	for _, n := range nodes {
		d := n.Status.Nearest
		way := fmt.Sprintf("by its position its nearest peers are %.0f km away, but a round trip takes %.0f ms", d.Km, d.RoundTripMs)
		if d.Km > kmPerMs*(d.RoundTripMs+1) {
			h.note(way+", which is faster than light", "restart it with the right --lat and --lon: players are sent to it by those", n.Name)
		} else if d.RoundTripMs > max(slowMs, slowness*usual[n.Kind])+2*d.Km/kmPerMs && n.Kind == member.Edge {
			h.note(fmt.Sprintf("%s, where %.0f is usual", way, usual[n.Kind]),
				"check its --lat, --lon and --metro, and the route of its link; meanwhile: tagalong drain "+n.Name, n.Name)
		}
	}
}

func (h *Health) noteFullGroups(nodes []client.NodeStatus) {
	full := map[string]bool{}
	for _, n := range nodes {
		for _, group := range n.Status.NearlyFull {
			full[group] = true
		}
	}
	if len(full) > 0 {
		h.note("these groups are over 90% of their size limit: "+someOf(slices.Sorted(maps.Keys(full))),
			"a write that passes the limit fails; see what they hold with `tagalong dump`, and delete keys or split the group")
	}
}

func (h *Health) noteSlowness(n client.NodeStatus) {
	if n.Status.Diverted >= 50 {
		h.note("so slow that it has sent most of its players to its neighbours",
			"it has more calls than it can take, or its host, disk or network stalls; its log says which, at \"the diverting of clients has changed\"", n.Name)
	}
	if n.Status.IndexesFull {
		h.note("some indexes of ranked queries have no room, so those queries scan", "give it more memory, or move some of its boards with `tagalong move`", n.Name)
	}
	if n.Status.LosesPackets {
		h.note("its network loses packets, so it sends its frames twice", "check its link", n.Name)
	}
}

func (h *Health) noteEquipment(n client.NodeStatus) {
	p := n.Process
	if p.DiskFreeBytes < min(p.DiskBytes/10, 5<<30) {
		h.note("its disk is nearly full",
			"a node whose disk is full stops; make room, as by deleting any store.aside-* in its folder, or: tagalong drain "+n.Name, n.Name)
	}
	if p.FileLimit > 0 && (p.ClientFiles < p.FileLimit/4 || p.Sockets > p.ClientFiles/10*9) {
		h.note(fmt.Sprintf("nearly out of files: its limit of %d leaves %d for clients", p.FileLimit, p.ClientFiles), "raise the limit: LimitNOFILE in systemd, or ulimit -n", n.Name)
	}
	if failure := p.LoginKeys; failure.Cause != "" {
		h.note("can't fetch the login keys, so it refuses tokens of a new key, takes those of a withdrawn one, and refuses all after a day",
			fmt.Sprintf("check its name servers and its way to the login service; at %s that has failed since %s: %s", n.Name, failure.Since.UTC().Format(time.RFC3339), failure.Cause), n.Name)
	}
}

// someOf names the first few.
func someOf(names []string) string {
	const mostNamed = 5
	if len(names) > mostNamed {
		names = append(slices.Clip(names[:mostNamed]), "and more")
	}
	return strings.Join(names, ", ")
}
