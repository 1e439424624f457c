# Plans for clients whose standby is in another domain. Run with -standby other.
s/a.nearbyOf\(cell\)/a.partnersOf(cell)/
