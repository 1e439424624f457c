package local

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"tagalong/internal/city"
	"tagalong/internal/member"
)

// DefaultPort is the first port of a Machine that names none.
const DefaultPort = 7400

// Machine is a host and the first of a block of its ports: one for the supervisor, then two for each node.
type Machine struct {
	Host string
	Port int
}

// ParseMachine reads HOST or HOST:PORT.
func ParseMachine(text string) (Machine, error) {
	if _, err := netip.ParseAddr(text); err == nil || (text != "" && !strings.Contains(text, ":")) {
		return Machine{text, DefaultPort}, nil
	}
	host, digits, _ := net.SplitHostPort(text)
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil || host == "" || port == 0 {
		return Machine{}, fmt.Errorf("machine %q is not HOST or HOST:PORT", text)
	}
	return Machine{host, int(port)}, nil
}

func (m Machine) address(offset int) string {
	return net.JoinHostPort(m.Host, strconv.Itoa(m.Port+offset))
}

// slot is where one node runs.
type slot struct {
	member.Profile // with its addresses
	machine        int
	offset         int // of its client port; its peer port is the next
}

// layOut gives each node a machine and ports. Every machine works out the same answer.
func layOut(c *city.City, machines []Machine) []slot {
	slots := make([]slot, len(c.Nodes))
	taken := make([]int, len(machines))
	for i, m := range assign(c, len(machines)) {
		s := slot{Profile: c.Nodes[i], machine: m, offset: portsFor(taken[m])}
		s.URL, s.Address = "http://"+machines[m].address(s.offset), machines[m].address(s.offset+1)
		slots[i] = s
		taken[m]++
	}
	return slots
}

// portsFor counts the ports of a machine with that many nodes.
func portsFor(nodes int) int { return 1 + 2*nodes }

// assign gives each metro its own run of machines if there are enough, and deals whole domains to the
// least loaded of them, regionals first. Losing a machine is then like losing some domains of one metro.
func assign(c *city.City, machines int) []int {
	const regionalWeight = 4
	var metros []string
	for _, n := range c.Nodes {
		if !slices.Contains(metros, n.Metro) {
			metros = append(metros, n.Metro)
		}
	}
	assigned, load := make([]int, len(c.Nodes)), make([]int, machines)
	homes := map[[2]string]int{}
	for _, kind := range []member.Kind{member.Regional, member.Edge} {
		for i, n := range c.Nodes {
			if n.Kind != kind {
				continue
			}
			domain := [2]string{n.Metro, n.Domain}
			if _, ok := homes[domain]; !ok {
				first, end := 0, machines
				if k := slices.Index(metros, n.Metro); machines >= len(metros) {
					first, end = k*machines/len(metros), (k+1)*machines/len(metros)
				}
				homes[domain] = first + slices.Index(load[first:end], slices.Min(load[first:end]))
			}
			assigned[i] = homes[domain]
			if kind == member.Regional {
				load[assigned[i]] += regionalWeight
			} else {
				load[assigned[i]]++
			}
		}
	}
	return assigned
}
