package sim

import "time"

// handIn takes the writes of a machine's condemned disk to the seeds, as a real host does, for as long as any are left.
func (m *Machine) handIn(records [][]byte) {
	if len(records) == 0 {
		return
	}
	if seed := m.ByName[Pick(m.Rand, m.Seeds...).Name]; seed != m && seed.Process != nil {
		p, sent := seed.Process, records
		m.Tracef(m.Name, "HANDS IN %d writes at %s", len(sent), seed.Name)
		p.Post(func() {
			p.Node.HandIn(sent, func(taken []bool) {
				records = nil
				for i, record := range sent {
					if !taken[i] {
						records = append(records, record)
					}
				}
				m.Stats["writes handed in"] += int64(len(sent) - len(records))
			})
		})
	}
	m.After(time.Second, func() { m.handIn(records) })
}
