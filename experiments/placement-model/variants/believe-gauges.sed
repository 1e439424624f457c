# The lowest ping is taken for the path, however few and scattered the pings.
s/m.doubt = median\(gaps\)/m.doubt = 0/
