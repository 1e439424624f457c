# A traveller's group is placed for its cell and for the one 6 km further on, equally.
s/^\t\tto, reason = s.followOne\(t, r, now-t.arrived\)$/&\
		if a := s.atlas(); to.size > 0 {\
			var trail []*node\
			for _, id := range t.entries[:r.samples] {\
				if n := a.byID[id]; len(trail) < 5 \&\& !slices.Contains(trail, n) {\
					trail = append(trail, n)\
				}\
			}\
			if here, from := trail[0], trail[len(trail)-1]; here != from {\
				k := 6 \/ here.at.km(from.at)\
				at := point{here.at.x + k*(here.at.x-from.at.x), here.at.y + k*(here.at.y-from.at.y), here.at.z + k*(here.at.z-from.at.z)}\
				s.demand = demand{}\
				s.demand.add(here, 0.5)\
				s.demand.add(cheapest(a.metros[here.metro].edges, func(n *node) float64 { return n.at.km(at) }), 0.5)\
				to = s.anywhere().layout\
			}\
		}/
