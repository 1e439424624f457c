package placement

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// noisyHosts leaves half of the machines nearly alone, and takes up to a quarter of the others. All wake and sync as virtual machines do.
func noisyHosts(d *stage.District) {
	d.TurnLag = 400 * time.Microsecond
	for i, place := range d.Hosts.Perm(len(d.Machines)) {
		d.Machines[i].DiskLag += 400 * time.Microsecond
		d.Steal(d.Machines[i], [...]float64{0.002, 0.02, 0.004, 0.25, 0.002, 0.06, 0.01, 0.12}[place%8])
	}
}

// starvedHosts stalls two edges for over half of the time.
func starvedHosts(d *stage.District) {
	for _, i := range d.Hosts.Perm(len(d.Edges))[:2] {
		d.Steal(d.Edges[i], 1.2)
	}
}

// heat gives a cell more calls than its edge can take.
func heat(d *stage.District) {
	c := sim.Pick(d.Hosts, d.Cells...)
	slowProcessors(d)
	c.Busy = 14
}

// slowProcessors has an edge saturate at about 3,000 calls a second.
func slowProcessors(d *stage.District) {
	for _, m := range d.Edges {
		m.Cpu.Slowness = 5
	}
}

// putOut has cells go out for 3 s, one after another, while they and their standbys have so many times the usual rate.
func putOut(d *stage.District, cells int, busy, standbyBusy float64) {
	for i, at := range d.Hosts.Perm(len(d.Cells))[:cells] {
		c, from := d.Cells[at], time.Duration(i)*5*time.Second
		standby := d.CellOf(c.Standby)
		d.After(from, func() { c.Busy, standby.Busy = busy, standbyBusy })
		d.After(from+time.Second+time.Duration(d.Hosts.IntN(100_000))*time.Microsecond, func() {
			back := stage.CutOff(d.Town, c.Edge)
			c.OutSince = d.Now
			d.After(3*time.Second, func() { back(); c.OutSince = 0 })
			d.After(4*time.Second, func() { c.Busy, standby.Busy = 1, 1 })
		})
	}
}

// putOutInARow has one edge out at every moment, as a replay does. Each goes out as the last comes back.
func putOutInARow(d *stage.District) {
	const lasts = 2500 * time.Millisecond
	for i, at := range d.Hosts.Perm(len(d.Cells))[:8] {
		c := d.Cells[at]
		d.After(time.Duration(i)*lasts, func() {
			back := stage.CutOff(d.Town, c.Edge)
			c.OutSince = d.Now
			d.After(lasts, func() { back(); c.OutSince = 0 })
		})
	}
}

// putOutDomains has whole domains go out for 3 s, paused and cut off by turns.
func putOutDomains(d *stage.District) {
	for i, at := range d.Hosts.Perm(len(d.Cells))[:3] {
		d.After(time.Duration(i)*6500*time.Millisecond+time.Second, func() { d.PutOutDomain(d.Cells[at], i%2 == 0, 3*time.Second) })
	}
}

// BenchmarkDistrict adds up six seeds of 20 s. All its times are simulated.
func BenchmarkDistrict(b *testing.B) {
	calm := func(*stage.District) {}
	outages := func(d *stage.District) { putOut(d, 4, 4, 1) }
	for _, run := range []struct {
		name          string
		hosts, faults func(*stage.District)
	}{
		{"calm", calm, calm},
		{"noisy", noisyHosts, calm},
		{"lossy", func(d *stage.District) { noisyHosts(d); d.LosePackets(0.01) }, calm},
		{"starved", starvedHosts, calm},
		{"hot", calm, heat},
		{"hot-outages", slowProcessors, func(d *stage.District) { putOut(d, 4, 7, 7) }},
		{"outages", calm, outages},
		{"in-a-row", calm, putOutInARow},
		{"domains", calm, putOutDomains},
		{"noisy-outages", noisyHosts, outages},
	} {
		for _, name := range []string{"far-18", "far-18-dense", "far-18-dense-2ms"} {
			b.Run(fmt.Sprintf("%s/%s", run.name, name), func(b *testing.B) {
				stage.SumOfSeeds(b, name, 6, func(d *stage.District) stage.Tally {
					run.hosts(d)
					_, t := d.PlayGame(250, 20*time.Second, func() { run.faults(d) })
					return t
				}).Report(b)
			})
		}
	}
}
