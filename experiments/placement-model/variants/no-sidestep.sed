# Seats that are down stay until they are lost.
s/(lateOutage += )17.0/\11e9/
