package function

import (
	"maps"
	"slices"
)

// mostChanges is in how many methods a replaced version may differ from the one whose table it shares.
const mostChanges = 8

// sharedMethods are those of a replaced version. Every node keeps all versions, and most differ little from the one before. It never changes.
type sharedMethods struct {
	table   map[string]Method
	changes []methodChange
}

type methodChange struct {
	name   string
	method Method
	has    bool
}

// shareMethods takes the methods out of the last version's Manifest, now that it is being replaced.
func shareMethods(versions []Deployment) {
	d := &versions[len(versions)-1]
	methods := d.Whole().Manifest.Methods
	d.shared, d.Manifest.Methods = &sharedMethods{table: methods}, nil
	if len(versions) == 1 || versions[len(versions)-2].shared == nil {
		return
	}
	table := versions[len(versions)-2].shared.table
	var changes []methodChange
	for name, method := range methods {
		if was, had := table[name]; !had || was != method {
			changes = append(changes, methodChange{name, method, true})
		}
	}
	for name := range table {
		if _, has := methods[name]; !has {
			changes = append(changes, methodChange{name: name})
		}
	}
	if len(changes) <= mostChanges {
		d.shared = &sharedMethods{table, changes}
	}
}

// Method finds a method of any version. Manifest has only those of the latest that Append has listed.
func (d *Deployment) Method(name string) (method Method, has bool) {
	table := d.Manifest.Methods
	if s := d.shared; s != nil {
		if i := slices.IndexFunc(s.changes, func(c methodChange) bool { return c.name == name }); i >= 0 {
			return s.changes[i].method, s.changes[i].has
		}
		table = s.table
	}
	method, has = table[name]
	return method, has
}

// Whole gives any version with its methods in its Manifest.
func (d Deployment) Whole() Deployment {
	if s := d.shared; s != nil {
		d.Manifest.Methods, d.shared = s.table, nil
		if len(s.changes) > 0 {
			d.Manifest.Methods = maps.Collect(maps.All(s.table))
		}
		for _, c := range s.changes {
			if delete(d.Manifest.Methods, c.name); c.has {
				d.Manifest.Methods[c.name] = c.method
			}
		}
	}
	return d
}
