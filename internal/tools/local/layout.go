package local

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"tagalong/internal/member"
	"tagalong/internal/tools/city"
)

// DefaultPort is the first port of a Machine that names none.
const DefaultPort = 7400

// Machine is a host and the first of a block of its ports: one for the supervisor, then two for each node.
type Machine struct {
	Host string
	Port int
	Only member.Kind // if set, it runs only edges or only regionals
}

// ParseMachine reads HOST[:PORT][=KIND].
func ParseMachine(text string) (Machine, error) {
	address, kind, _ := strings.Cut(text, "=")
	m := Machine{address, DefaultPort, member.Kind(kind)}
	if _, err := netip.ParseAddr(address); err != nil && strings.Contains(address, ":") {
		host, digits, _ := net.SplitHostPort(address)
		m.Host = host
		m.Port, _ = strconv.Atoi(digits) // zero is refused below
	}
	if m.Host == "" || m.Port < 1 || m.Port > math.MaxUint16 || m.Only != "" && m.Only != member.Edge && m.Only != member.Regional {
		return Machine{}, fmt.Errorf("machine %q is not HOST[:PORT][=edge|regional]", text)
	}
	return m, nil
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
func layOut(c *city.City, machines []Machine, packing Packing) ([]slot, error) {
	assigned, err := assign(c, machines, packing)
	if err != nil {
		return nil, err
	}
	slots := make([]slot, len(c.Nodes))
	taken := make([]int, len(machines))
	for i, m := range assigned {
		s := slot{Profile: c.Nodes[i], machine: m, offset: portsFor(taken[m])}
		s.URL, s.Address = "http://"+machines[m].address(s.offset), machines[m].address(s.offset+1)
		slots[i] = s
		taken[m]++
	}
	return slots, nil
}

// portsFor counts the ports of a machine with that many nodes.
func portsFor(nodes int) int { return 1 + 2*nodes }

// assign gives each metro its own run of machines if there are enough, and deals whole domains to the
// least loaded of them, regionals first. Losing a machine is then like losing some domains of one metro.
// Loads, if there are any, decide where the edges go.
func assign(c *city.City, machines []Machine, packing Packing) ([]int, error) {
	var metros []string
	for _, n := range c.Nodes {
		if !slices.Contains(metros, n.Metro) {
			metros = append(metros, n.Metro)
		}
	}
	assigned, load := make([]int, len(c.Nodes)), make([]int, len(machines))
	for _, kind := range []member.Kind{member.Regional, member.Edge} {
		var open []int
		for m, machine := range machines {
			if cmp.Or(machine.Only, kind) == kind {
				open = append(open, m)
			}
		}
		if kind == member.Edge && packing.Loads != nil {
			homes, err := packing.balance(c, open)
			for i, n := range c.Nodes {
				if n.Kind == kind {
					assigned[i] = homes[n.Name]
				}
			}
			return assigned, err
		}
		// Metros differ in size, so equal runs would leave one machine empty and another with two.
		oneEach := len(open) >= len(c.OfKind(kind)) && !slices.ContainsFunc(open, func(m int) bool { return machines[m].Only == "" })
		homes := map[[2]string]int{}
		for i, n := range c.Nodes {
			if n.Kind != kind {
				continue
			}
			choices, domain := open, [2]string{n.Metro, n.Domain}
			if k := slices.Index(metros, n.Metro); len(open) >= len(metros) && !oneEach {
				choices = open[k*len(open)/len(metros) : (k+1)*len(open)/len(metros)]
			}
			if len(choices) == 0 {
				return nil, fmt.Errorf("no machine may run the %s %s", kind, n.Name)
			}
			if _, ok := homes[domain]; !ok {
				homes[domain] = slices.MinFunc(choices, func(a, b int) int { return load[a] - load[b] })
			}
			assigned[i] = homes[domain]
			load[assigned[i]] += n.Cores
		}
	}
	return assigned, nil
}
