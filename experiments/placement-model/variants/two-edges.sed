# Only replica sets with 2 edge seats.
s/return l.complete\(\) && up > l.size\/2/return l.complete() \&\& up > l.size\/2 \&\& (s.spreadMetros || len(slices.DeleteFunc(slices.Clone(l.nodes()), func(n *node) bool { return !n.edge })) == 2)/
