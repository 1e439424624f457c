package replay

import (
	"net"
	"net/url"
	"time"

	"github.com/prometheus/procfs"

	"tagalong/internal/tools/replay/report"
)

// vitals are running totals of this generator's calls, and of its machine's time.
type vitals struct {
	calls, onTime, lagged int64
	all, idle, stolen     float64 // zero where the system doesn't say
	packets               uint64  // sent to other machines
	cpu                   time.Duration
}

func (l *ledger) readVitals() vitals {
	all := l.tally.Rows[report.All]
	v := vitals{calls: all.Calls, onTime: all.OnTime(), lagged: all.Misses[report.GeneratorLag], cpu: processCPU()}
	if system, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := system.Stat()
		c := stat.CPUTotal
		v.idle, v.stolen = c.Idle+c.Iowait, c.Steal
		v.all = v.idle + v.stolen + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ
		devices, _ := system.NetDev()
		v.packets = devices[l.uplink].TxPackets
	}
	return v
}

// uplink names the network device by which other machines reach this part's edges, if there is one.
func (r *run) uplink() string {
	home, err := url.Parse(r.cluster.Nodes[r.home].URL)
	if err != nil || !r.ByMachine {
		return ""
	}
	own, err := net.ResolveIPAddr("ip", home.Hostname())
	if err != nil || own.IP.IsLoopback() {
		return ""
	}
	devices, _ := net.Interfaces()
	for _, device := range devices {
		addresses, _ := device.Addrs()
		for _, address := range addresses {
			if network, ok := address.(*net.IPNet); ok && network.IP.Equal(own.IP) {
				return device.Name
			}
		}
	}
	return ""
}

func (v vitals) since(then vitals) report.Generator {
	g := report.Generator{Calls: v.calls - then.calls, OnTime: v.onTime - then.onTime, Lagged: v.lagged - then.lagged, Packets: v.packets - then.packets}
	if all := v.all - then.all; all > 0 {
		g.Stolen = (v.stolen - then.stolen) / all
		g.Busy = 1 - g.Stolen - (v.idle-then.idle)/all
	}
	return g
}
