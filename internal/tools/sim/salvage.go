package sim

import "time"

// handIn takes the writes of a machine's condemned disk to the seeds, as a real host does, for as long as any are left.
func (m *machine) handIn(records [][]byte) {
	if len(records) == 0 {
		return
	}
	if seed := m.byName[pick(m.rand, m.seeds...).Name]; seed != m && seed.process != nil {
		p, sent := seed.process, records
		m.tracef(m.Name, "HANDS IN %d writes at %s", len(sent), seed.Name)
		p.post(func() {
			p.node.HandIn(sent, func(taken []bool) {
				records = nil
				for i, record := range sent {
					if !taken[i] {
						records = append(records, record)
					}
				}
				m.stats["writes handed in"] += int64(len(sent) - len(records))
			})
		})
	}
	m.after(time.Second, func() { m.handIn(records) })
}
